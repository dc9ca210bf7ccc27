# A rollback to a savepoint kept READ ONLY

Found by an independent model tester of the core. After `SAVEPOINT s; SET TRANSACTION READ ONLY; ROLLBACK TO s`, writes were still
refused.

## Cause

A savepoint recorded the settings and the schema changes, but not the transaction's modes.

## Fix

It now restores them, and releases the cut that only the undone mode held. This has no cost.

## Test

`IsolationSimulationTest.rollbackToSavepointRestoresTheTransactionModes`.
