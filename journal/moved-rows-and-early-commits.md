# A rollback discarded rows that a transaction had moved

## How it showed

The model that fixed an independent model tester's related find showed that `TRUNCATE archive; INSERT INTO archive SELECT ... FROM orders;
DELETE FROM orders ...` left the rows in neither table if the deletion committed early and the transaction then failed. Under `per_key`, a
`ROLLBACK` of such a block did the same.

## Cause

The deletion committed, as a bulk write or an earlier part of a script does. The DDL stayed provisional, and its undo discarded the copies.

## Fix

`RowMoves` records which tables the transaction has copied into storage that a rollback discards, and which it has deleted from or updated. Once
the two overlap, an early commit includes the DDL. Refusing instead would have broken migrations that work. A copy through the client, by `SELECT`
and then `INSERT ... VALUES`, cannot be detected.

## Cost

After such a commit, a rollback no longer restores truncated or dropped rows, or undoes the block's earlier writes, and warns of that. A backfill of
a new column together with an update of an old one counts as a move.

## Test

`QueryStringSimulationTest.failedScriptKeepsTheRowsThatItMovedAfterADrop`, `rollbackKeepsTheDataThatBulkWritesMoved` and
`rollbackUndoesTheDdlOfABackfill`.
