-- The definitions that a cutover adds, in their order, and whether each restricts or completes writes. The parameter has the
-- OIDs of the followed tables.
WITH tables AS (SELECT unnest(?::oid[]) AS oid),
own_relations AS (
  SELECT c.* FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
  WHERE c.relpersistence <> 't' AND n.nspname NOT IN ('pg_catalog', 'information_schema')
    AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')
),
columns AS (SELECT a.* FROM pg_attribute a JOIN tables t ON t.oid = a.attrelid WHERE attnum > 0 AND NOT attisdropped),
-- A partitioned table has become an ordinary one.
indexes AS NOT MATERIALIZED (SELECT *, regexp_replace(pg_get_indexdef(indexrelid), ' ON ONLY ', ' ON ') AS statement FROM pg_index),
sequences AS (
  SELECT s.seqrelid, s.seqtypid, a.attrelid, a.attname, a.attidentity,
    format('START %s INCREMENT %s MINVALUE %s MAXVALUE %s CACHE %s', seqstart, seqincrement, seqmin, seqmax, seqcache)
      || CASE WHEN seqcycle THEN ' CYCLE' ELSE '' END AS options
  FROM pg_sequence s
  JOIN own_relations c ON c.oid = s.seqrelid
  LEFT JOIN pg_depend d ON d.classid = 'pg_class'::regclass AND d.objid = s.seqrelid AND d.refobjsubid > 0
  LEFT JOIN columns a ON a.attrelid = d.refobjid AND a.attnum = d.refobjsubid
  WHERE d.objid IS NULL OR a.attrelid IS NOT NULL
),
definitions (step, oid, statement) AS (
  SELECT 1, oid, format('CREATE %sVIEW %s AS %s', CASE WHEN relkind = 'm' THEN 'MATERIALIZED ' END, oid::regclass,
    rtrim(pg_get_viewdef(oid), ';'))
  FROM own_relations WHERE relkind IN ('v', 'm')
  UNION ALL
  -- A materialized view has a unique index only for REFRESH CONCURRENTLY.
  SELECT 2, indexrelid, regexp_replace(statement, '^CREATE UNIQUE', 'CREATE')
  FROM indexes
  WHERE indisvalid AND NOT indisexclusion AND ((NOT indisunique AND indrelid IN (TABLE tables))
    OR indrelid IN (SELECT oid FROM own_relations WHERE relkind = 'm'))
  UNION ALL
  SELECT 3, attrelid, format('ALTER TABLE %s %s', attrelid::regclass,
    string_agg(format('ALTER COLUMN %I SET NOT NULL', attname), ', ' ORDER BY attnum))
  FROM columns WHERE attnotnull AND attgenerated = '' GROUP BY attrelid
  UNION ALL
  SELECT 4, seqrelid, CASE WHEN attidentity IN ('a', 'd')
    THEN format('ALTER TABLE %s ALTER COLUMN %I ADD GENERATED %s AS IDENTITY (SEQUENCE NAME %s %s)', attrelid::regclass, attname,
      CASE attidentity WHEN 'a' THEN 'ALWAYS' ELSE 'BY DEFAULT' END, seqrelid::regclass, options)
    ELSE format('CREATE SEQUENCE %s AS %s %s', seqrelid::regclass, format_type(seqtypid, NULL), options) END
  FROM sequences
  UNION ALL
  SELECT 5, seqrelid, format('ALTER SEQUENCE %s OWNED BY %s.%I', seqrelid::regclass, attrelid::regclass, attname)
  FROM sequences WHERE attidentity = ''
  UNION ALL
  SELECT 6, d.oid, CASE WHEN attgenerated = ''
    THEN format('ALTER TABLE %s ALTER COLUMN %I SET DEFAULT %s', attrelid::regclass, attname, pg_get_expr(adbin, adrelid))
    ELSE format('ALTER TABLE %s ADD COLUMN %I %s GENERATED ALWAYS AS (%s) STORED', attrelid::regclass, attname,
      format_type(atttypid, atttypmod), pg_get_expr(adbin, adrelid)) END
  FROM columns JOIN pg_attrdef d ON adrelid = attrelid AND adnum = attnum
  UNION ALL
  SELECT 7, indexrelid, statement
  FROM indexes
  WHERE indisvalid AND indisunique AND indrelid IN (TABLE tables)
    AND NOT EXISTS (SELECT FROM pg_constraint WHERE conindid = indexrelid AND contype IN ('p', 'u'))
  UNION ALL
  SELECT CASE contype WHEN 'f' THEN 9 ELSE 8 END, oid,
    format('ALTER TABLE %s ADD CONSTRAINT %I %s', conrelid::regclass, conname, pg_get_constraintdef(oid))
  FROM pg_constraint WHERE contype IN ('c', 'u', 'f', 'x') AND conparentid = 0 AND conrelid IN (TABLE tables)
  UNION ALL
  -- The columns of a domain have become columns of its base type.
  SELECT DISTINCT 10, t.oid, format('CREATE DOMAIN %s AS %s', t.oid::regtype, format_type(typbasetype, typtypmod))
  FROM columns JOIN pg_type t ON t.oid = atttypid
  WHERE typtype = 'd' AND (typnotnull OR typdefault IS NOT NULL OR EXISTS (SELECT FROM pg_constraint WHERE contypid = t.oid))
  UNION ALL
  SELECT 11, oid, pg_get_triggerdef(oid)
  FROM pg_trigger WHERE NOT tgisinternal AND tgname <> 'lockstep_refuse_write' AND tgrelid IN (TABLE tables)
  UNION ALL
  SELECT 12, oid, format('ALTER TABLE %s ENABLE ROW LEVEL SECURITY', oid::regclass)
  FROM pg_class WHERE relrowsecurity AND oid IN (TABLE tables)
)
SELECT statement, step > 2 FROM definitions ORDER BY step, oid
