# A new column stopped a write between its shard key values

## How it showed

An independent model tester of the transaction fixes found that under `per_key`, 5 of 422 auto-commit `UPDATE ... FROM (VALUES ...)`
statements beside `ADD COLUMN` committed only some of their values, and said so with `08007`. Feature version 1 had none.

## Cause

Such a write now locks before it reads, so each value is an open transaction. A schema change that reaches a shard between the preparation
and the commit ends those that are left.

## Fix

A refused commit leaves the shard's transaction open, with its locks. The gateway keeps the rows that it has sent under each value
(`ReplayLog`), undoes the transaction's statements, unbinds it from the old definitions, and sends the same rows again. They are planned anew like
any stale write. What the statement has read under the value is still current, because the lock was never released.

Letting a transaction commit if its tables have only gained columns was rejected: a migration that adds a column, fills
it from another and drops that one would miss a row that commits after the backfill, and so lose its value. The replayed write instead waits for
that migration. Running the whole statement again for the remaining values would repeat its side effects, and could see its own writes.

## Cost

Such a statement retains up to 4 MiB of its rows until it has committed; a larger one still gets `08007`. So does one that the change makes
invalid, or that loses a lock in a leader change. A replay that waits for provisional DDL holds its row lock, so it can deadlock with that
migration's backfill.

## Test

`WriteLocksSimulationTest.autocommitWriteFinishesAfterAColumnIsAddedBetweenItsCommits` and
`SessionEdgeCaseIT.lockingWriteOfSeveralValuesSurvivesANewColumn`.
