# A restarted statement repeated or leaked its advisory locks

Found by an independent model tester of transactions. `SELECT pg_advisory_lock(id) FROM tenants WHERE ...` took its lock twice if DDL
committed while it waited. Tests then confirmed two relatives: it returned no row but kept the lock if the row was deleted meanwhile,
and `pg_advisory_unlock` released two acquisitions.

## Cause

A statement starts over after a schema change, with no record of its calls. After a wait it also reads again, with that record, but
nothing noticed the recorded calls that the new rows no longer made.

## Fix

`AdvisoryLocks` counts what the running statement has locked and unlocked. A restart releases those locks, and answers the repeated
unlocks without running them. `StatementContext` releases the locks of calls that its last attempt did not repeat.

## Cost

Another waiter can get the lock during the restart.

## Test

The three `advisoryLockIs...` tests in `LockOwnershipSimulationTest`.
