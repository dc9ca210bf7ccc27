# A skipped COMMIT discarded the savepoints

Found by an independent model tester of the core.
After `INSERT ...; COMMIT` failed in its `INSERT`, `ROLLBACK TO` got `3B001`.

## Cause

The write travels with the commit. `TransactionCoordinator.commit` kept the block after its failure, but cleared the savepoints.

## Fix

It clears them only if the block ends.

## Cost

The failed block keeps its locks until a rollback, as after any other error below a savepoint.

## Test

`IsolationSimulationTest.skippedCommitKeepsTheSavepoints`.
