# A write beside a migration stored shifted columns

## How it showed

An independent model tester of SQL found that `INSERT ... SELECT` and `COPY` stored their values in the wrong columns if another session
added and dropped a column meanwhile.

## Cause

When a shard rejected the outdated plan, the gateway bound the statement again, and applied the new column positions to rows that it had
read for the old ones. Only bulk writes compared the target columns.

## Fix

Every call that carries rows compares them, and fails with `40001` if they differ. Starting again is impossible, because `COPY` has consumed
its input.

## Test

`StalePlanSimulationTest.writeFailsIfItsRowsWouldChangeTheirMeaning`.
