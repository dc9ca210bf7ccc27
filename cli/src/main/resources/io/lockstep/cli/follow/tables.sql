-- One row of JSON for each table of the source, in the shape of SourceTable. The parameter selects one OID, or all with 0.
WITH RECURSIVE base_types (oid, base_oid, typmod) AS (
  SELECT oid, typbasetype, typtypmod FROM pg_type WHERE typtype = 'd'
  UNION ALL
  SELECT d.oid, t.typbasetype, greatest(d.typmod, t.typtypmod)
  FROM base_types d JOIN pg_type t ON t.oid = d.base_oid AND t.typtype = 'd'
)
SELECT json_build_object(
  'oid', c.oid::bigint,
  'schema', n.nspname,
  'name', c.relname,
  'fileNode', c.relfilenode::bigint,
  'lastColumnNumber', c.relnatts,
  'keyOid', coalesce(k.oid::bigint, 0),
  'keyName', coalesce(k.conname, ''),
  'keyColumnNumbers', coalesce(k.conkey, '{}'),
  'isPublished', EXISTS (
    SELECT FROM pg_publication_rel r JOIN pg_publication p ON p.oid = r.prpubid WHERE r.prrelid = c.oid AND p.pubname = ?),
  'hasFullIdentity', c.relreplident = 'f',
  'lookupColumnNumber', CASE WHEN k.oid IS NULL THEN (
    SELECT indkey[0] FROM pg_index i JOIN pg_class r ON r.oid = indexrelid JOIN pg_am m ON m.oid = r.relam
    WHERE indrelid = c.oid AND indkey[0] > 0 AND indpred IS NULL AND amname = 'btree' ORDER BY indisunique DESC, indexrelid LIMIT 1) END,
  'isPartitioned', c.relkind = 'p',
  'partitions', '[]'::json,
  'problem', CASE
    -- A new partition would lack REPLICA IDENTITY FULL, and the source would refuse its updates.
    WHEN c.relkind = 'p' AND k.oid IS NULL THEN 'is partitioned and has no primary key'
    -- The stream would label the key of a partition's old row as the whole row.
    WHEN c.relkind = 'p' AND c.relreplident <> 'd' THEN 'is partitioned and has a replica identity other than DEFAULT'
    WHEN c.relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE c.oid IN (inhrelid, inhparent)) THEN 'uses inheritance'
    WHEN c.relpersistence = 'u' THEN 'is unlogged'
    -- Once such a table is published, the source refuses its updates and deletions.
    WHEN current_setting('server_version_num')::int >= 180000
      AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated <> '' AND NOT attisdropped)
      AND (k.oid IS NULL OR c.relreplident = 'f'
        OR EXISTS (SELECT FROM pg_class p WHERE p.relispartition AND p.relreplident = 'f' AND pg_partition_root(p.oid) = c.oid))
      THEN 'has a generated column, with which PostgreSQL 18 needs a primary key and REPLICA IDENTITY DEFAULT'
    WHEN k.oid IS NULL THEN NULL
    WHEN k.condeferrable THEN 'has a deferrable primary key'
    WHEN c.relreplident NOT IN ('d', 'f') THEN 'has a replica identity other than DEFAULT or FULL'
    WHEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attnum = ANY (k.conkey) AND attgenerated <> '')
      THEN 'has a generated column in its primary key'
    WHEN c.relkind = 'p' THEN (
      SELECT 'has the partition ' || min(p.oid::regclass::text) || ', which is foreign, unlogged or has a replica identity other than DEFAULT or FULL'
      FROM pg_class p WHERE p.relispartition AND pg_partition_root(p.oid) = c.oid
        AND (p.relkind = 'f' OR p.relpersistence = 'u' OR p.relreplident NOT IN ('d', 'f')))
  END,
  'columns', (
    SELECT coalesce(json_agg(json_build_object(
      'number', a.attnum,
      'name', a.attname,
      -- ALTER TYPE replaces the column's default. VACUUM FULL keeps that, but updates a column that has a missing value.
      'version', coalesce((SELECT 'default ' || oid FROM pg_attrdef WHERE adrelid = c.oid AND adnum = a.attnum), a.xmin::text),
      'typeOid', a.atttypid::bigint,
      'typmod', a.atttypmod,
      'typeElements', CASE e.typtype
        WHEN 'e' THEN array(SELECT oid || ' ' || enumlabel FROM pg_enum WHERE enumtypid = e.oid ORDER BY oid)
        WHEN 'c' THEN ARRAY[array(SELECT attnum FROM pg_attribute WHERE attrelid = e.typrelid AND attnum > 0 AND NOT attisdropped ORDER BY attnum)::text]
        ELSE '{}' END,
      'type', CASE WHEN supported THEN format_type(t.oid, CASE WHEN e.typname = 'interval' THEN -1
        ELSE greatest(a.atttypmod, d.typmod) END) ELSE 'text' END,
      'castType', CASE WHEN supported THEN format_type(t.oid, -1) ELSE 'text' END,
      'unsupportedType', CASE WHEN NOT supported THEN format_type(t.oid, -1) END,
      'missingValue', CASE WHEN a.atthasmissing THEN (a.attmissingval::text::text[])[1]
        WHEN c.relkind = 'p' THEN (
          SELECT (m.attmissingval::text::text[])[1] FROM pg_class p JOIN pg_attribute m ON m.attrelid = p.oid AND m.attname = a.attname
          WHERE p.relispartition AND m.atthasmissing AND pg_partition_root(p.oid) = c.oid ORDER BY m.xmin = a.xmin DESC, p.oid LIMIT 1) END) ORDER BY a.attnum), '[]')
    FROM pg_attribute a
    LEFT JOIN (base_types d JOIN pg_type b ON b.oid = d.base_oid AND b.typtype <> 'd') ON d.oid = a.atttypid
    JOIN pg_type t ON t.oid = coalesce(d.base_oid, a.atttypid)
    JOIN pg_type e ON e.oid = CASE WHEN t.typcategory = 'A' THEN t.typelem ELSE t.oid END,
    LATERAL (SELECT e.typtype = 'e' OR (e.typnamespace = 'pg_catalog'::regnamespace AND e.typname IN (
      'int2', 'int4', 'int8', 'numeric', 'float4', 'float8', 'text', 'varchar', 'bpchar', 'date', 'time', 'timestamp',
      'timestamptz', 'interval', 'bool', 'uuid', 'bytea', 'jsonb', 'json', 'oid', 'name'))) s (supported)
    WHERE a.attrelid = c.oid AND a.attnum > 0 AND NOT a.attisdropped AND a.attgenerated = ''))
FROM pg_class c
JOIN pg_namespace n ON n.oid = c.relnamespace
LEFT JOIN pg_constraint k ON k.conrelid = c.oid AND k.contype = 'p'
WHERE c.relkind IN ('r', 'p') AND c.relpersistence <> 't' AND NOT c.relispartition
  AND n.nspname NOT IN ('pg_catalog', 'information_schema')
  AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')
  AND ?::oid IN (0, c.oid)
ORDER BY c.oid
