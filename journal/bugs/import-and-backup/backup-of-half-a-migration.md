# A backup held a migration's DDL without its rows

Found by an independent model tester of backup and import.

## Symptom

With 200 ms between a shard's leader and the controller, a backup that had waited for `ADD COLUMN; UPDATE; COMMIT` saved the
column without the values.

## Cause

A backup takes a cut without table locks for complete, but the lock was released before a cut covered the rows.

## Fix

`TableLocks.releaseAll` waits for such a cut. After 15 s `COMMIT` returns, and the wait continues in the background. Making
the backup retry until the catalog is the same before and after its fresh cut was the alternative, but frequent DDL would
starve it.

## Cost

A transaction with DDL and rows takes about one cut longer.

## Test

`SchemaIsolationSimulationTest.backupHasTheRowsOfTheMigrationThatItContains`.
