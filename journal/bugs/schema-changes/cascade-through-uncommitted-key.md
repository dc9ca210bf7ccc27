# A deletion cascaded through a foreign key that was rolled back

Found by an independent model tester of the transactions.

## Symptom

A block added `FOREIGN KEY ... ON DELETE CASCADE` and read the child. Another session deleted a parent row, and the block
rolled back. The child's rows were gone. If the block had also dropped an indexed column, the restored index failed with
`XX000`.

## Cause

A provisional lock covered only the ancestors in the old catalog, and a compensation lock none.

## Fix

Both cover every table from which a deletion cascades into an existing table through a new key. A compensation lock stops
only `DELETE` there (`TableLock.cascadingTableIds`). Stopping all writes was simpler, but `ADD CONSTRAINT` would then have
stopped the parent's inserts and updates for its whole check.

## Cost

Deletions from the new parent wait until the key is committed, also outside a block.

## Test

`SchemaIsolationSimulationTest.deletionDoesNotCascadeThroughAnUncommittedKey`.
