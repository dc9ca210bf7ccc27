# A resumed node dropped a table that others had filled

Found by an independent model tester of the transactions.

## Symptom

A node was paused for over 30 s inside `BEGIN; CREATE TABLE IF NOT EXISTS payments; INSERT ...`. The migration was repeated
elsewhere, and 50 rows were acknowledged. The node resumed, rolled back, and dropped the table.

## Cause

The controller had released the block's lock, but the gateway's undo did not require it.

## Fix

The undo is one change, with the lock as a precondition. So are the block's later publications, which would otherwise take
the lock again and make the undo valid. The controller's undo of a failed row check requires the lock too, and without it
removes only the constraints. Before a lock is released, a pending undo is published, and a pending change of its owner is
cancelled.

## Cost

The DDL of such a block stays, as after a crash, and `ROLLBACK` warns about it.

## Test

`SchemaIsolationSimulationTest.rollbackAfterTheLockExpiredKeepsTheTable`.
