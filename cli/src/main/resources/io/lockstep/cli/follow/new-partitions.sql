-- Whether the stream has all rows of the new partitions whose OIDs the parameter has: none was truncated or rewritten, and either none has
-- ever had a row, or all were partitions from their creation. One that is attached later can bring rows, also in its own partitions.
SELECT bool_and(coalesce(relkind <> 'f' AND relpersistence = 'p' AND relfilenode IN (0, oid), false))
  -- VACUUM can shrink a table that has had rows to no pages, but leaves its free space map.
  AND (bool_and(pg_relation_size(oid) = 0 AND pg_relation_size(oid, 'fsm') = 0) OR bool_and(EXISTS (
    -- ATTACH PARTITION updates the row of each column, except those of the system columns.
    SELECT FROM pg_attribute own JOIN pg_attribute ctid_column ON ctid_column.attrelid = own.attrelid AND ctid_column.attname = 'ctid'
    WHERE own.attrelid = oid AND own.attinhcount > 0
      AND own.xmin = ctid_column.xmin AND own.cmin = ctid_column.cmin AND own.xmax = 0)))
FROM unnest(?::oid[]) partitions (oid) LEFT JOIN pg_class USING (oid)
