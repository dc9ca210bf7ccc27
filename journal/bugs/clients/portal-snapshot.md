# A portal took its snapshot at Execute

## How it showed

An independent model tester of the clients found that an asyncpg cursor that was opened before a `DELETE` returned 0 of 3,001 rows.

## Cause

A portal started with its first Execute. PostgreSQL takes the snapshot at Bind.

## Fix

A named portal of a plain read starts, and fetches its first page, before any other statement runs and before the end of its request. A Bind
that its Execute follows directly runs as before. Queries that lock or have side effects still start at Execute. `BEGIN` and `ROLLBACK`
start no portal: an independent model tester found that `BEGIN READ ONLY` after a Bind got `25001` otherwise.

That made a bound portal whose query fails abort its transaction, even if it was never executed. `RecoverableRead` now undoes the read as a
savepoint would, and the portal keeps an error of class 21 or 22 for its Execute.

## Cost

A bound portal holds one page in memory, and any other error in that page, such as a timeout, comes at the Sync.

## Test

`SnapshotLifetimeSimulationTest.portalTakesItsSnapshotAtBind` and `failingPortalAffectsItsTransactionOnlyIfItIsExecuted`.
