# A rollback discarded rows that a transaction had moved

## How it showed

The model that fixed an independent model tester's related find showed that `TRUNCATE archive; INSERT INTO archive SELECT ... FROM orders;
DELETE FROM orders ...` left the rows in neither table if the deletion committed early and the transaction then failed. Under `per_key`, a
`ROLLBACK` of such a block did the same.

## Cause

The deletion committed, as a bulk write or an earlier part of a script does. The DDL stayed provisional, and its undo discarded the copies.

## The first fix, and its faults

It recorded the tables that were copied into storage that a rollback discards, and those that were deleted from or updated. Once the two
overlapped, any early commit included all DDL. An independent model tester of the clients then lost data in four ways:

| Case | Cause |
| --- | --- |
| `TRUNCATE t; DELETE FROM staging WHERE ...; INSERT INTO t ...` failed, and the old rows were gone. `ROLLBACK` kept an unrelated `DROP TABLE` | The test ignored order and columns, and the commit included DDL that discards data |
| A small roll-up was rolled back, and the bulk `DELETE` of its source stayed | Bulk writes had [stopped committing earlier writes](bulk-write-early-commit.md) |
| An `INSERT` into a new column, or a copy through the client, was rolled back | Neither counted as a copy |
| A node died during `COMMIT` of `TRUNCATE archive; INSERT ...; DELETE ...`, and the committed values were in neither table | The rows committed before the DDL, which was then reverted |

A block that moved data, altered the same table again and then used it also committed all its DDL, and then failed with an internal error.

## Fix

`WriteFootprint` has the columns that a write reads and removes, and `RowCopies` compares a removal with the copies before it. A bulk `DELETE` is
assumed to remove what any earlier `INSERT` wrote. Only the commit of the removal itself needs the copy committed. If that would include a drop, a
`TRUNCATE` or a block's change of users, the statement stays in the transaction, so a rollback undoes everything. At the final commit, DDL that
holds moved data goes first: an interrupted move then leaves each row in one of the two tables. Under `per_key`, later DDL no longer makes such
writes commit in a block, or in a script after a drop; they adopt the new schema.

Keeping every such removal in the transaction was rejected, because a roll-up job may delete more than 10,000 values.

## Cost

After a bulk removal, a rollback does not undo the earlier writes or new tables that may hold its copy, and warns of that. After a drop, a move of
over 10,000 values is refused until the drop is committed. A copy through the client is recognized only before a bulk `DELETE`, not before an
`UPDATE` or at the final commit.

## Test

`MovedRowsSimulationTest`, and in `QueryStringSimulationTest` `failedScriptKeepsTheRowsThatItMovedAfterADrop`,
`rollbackKeepsTheDataThatBulkWritesMoved` and `rollbackUndoesTheDdlOfABackfill`.
