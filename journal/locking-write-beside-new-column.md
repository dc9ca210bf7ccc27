# A new column stopped a write between its shard key values

## How it showed

An independent model tester of the transaction fixes found that under `per_key`, 5 of 422 auto-commit `UPDATE ... FROM (VALUES ...)`
statements beside `ADD COLUMN` committed only some of their values, and said so with `08007`. Feature version 1 had none.

## Cause

Such a write now locks before it reads, so each value is an open transaction. A schema change that reaches a shard between the preparation
and the commit ends those that are left.

## Fix

None; this is open. Letting a transaction commit if its tables have only gained columns was rejected: a migration that adds a column, fills
it from another and drops that one would miss a row that commits after the backfill, and so lose its value. Running the statement again for
the remaining values would repeat its side effects, and could see its own writes.

## Test

`SessionEdgeCaseIT.lockingWriteOfSeveralValuesSurvivesANewColumn`, which is expected to fail.
