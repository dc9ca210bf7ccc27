# Provisional DDL

`TRUNCATE t; INSERT INTO t ...` in one query string lost the old rows in 0.2.0 when the insert failed. Commit 7faec45 deferred the `TRUNCATE` to the
end of the string, and so refused the insert with 25001. That broke every re-runnable set-up script. Under psycopg's default, which wraps
everything in a block, such scripts had never worked.

| Option | Verdict |
| --- | --- |
| Commit the drop when a later statement needs it | Loses the rows again |
| Keep the old table visible, and fill a hidden one | Atomic for readers, and a rollback rebuilds nothing. But shards, plans and dataflows would need two versions of one table id, and a script could not read its own views. Not built |
| Rename the old table, and drop it at the end | Its views and foreign keys follow the id, so this does not work for `TRUNCATE` |
| **Publish the change, and keep the old definitions in the transaction's table lock** | Shards delete a storage id only when the catalog no longer names it, so keeping the rows changes one line there |

The undo record is in the catalog, not in the gateway, so the controller can apply it after a crash. A rollback replaces every changed relation by its
original, and the usual build recreates the views. Before each schema change the controller applies every open undo to the result, and refuses
the change if one fails. That covers reused names and dropped dependencies without a rule for each.

## What the first design missed

- A deletion from the parent of a truncated table finds no children, and the rollback would restore orphans. The lock covers all ancestors.
- The owner can do the same, or insert without a dropped `NOT NULL` column. Rows normally commit before the confirmation, so that the old rows
  outlive any failure of the new ones. After such a write the order is reversed, and an early commit is refused.
- A write in flight was planned again after a schema change without looking at table locks, so it would have gone to the storage that the rollback discards.
- Readers saw the views of a truncated table empty: after the commit, at an older cut, and before a rollback, if they had been waiting when the lock
  appeared. We first documented this; a concurrent reader saw it within ten refills. The confirmation now moves the first readable cut of those
  dataflows, and a reader that meets a newer catalog with locks is planned again.
- A lock would have prevented the removal of another session's [unchecked constraint](migrations.md). It now waits for that check.

## Cost

A successful script needs one more catalog version, for the confirmation. A statement tests one more field. Neither was measured.
