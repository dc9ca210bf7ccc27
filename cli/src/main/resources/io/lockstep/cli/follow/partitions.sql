-- The partitions, at all levels, of the tables whose OIDs the parameter has. The version changes when one is truncated, rewritten or attached again.
WITH RECURSIVE tree (root_oid, oid, attachment) AS (
  SELECT oid, oid, NULL::text FROM unnest(?::oid[]) roots (oid)
  UNION ALL
  SELECT root_oid, inhrelid, i.xmin::text FROM tree JOIN pg_inherits i ON inhparent = tree.oid
)
SELECT root_oid::bigint, oid::bigint, oid::regclass::text, relfilenode || ':' || attachment, relkind = 'r'
FROM tree JOIN pg_class USING (oid)
WHERE oid <> root_oid
ORDER BY tree.oid
