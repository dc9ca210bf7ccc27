# A table lock outlived its transaction

## How it showed

An independent model tester of transactions found that a table stayed unwritable after an 18 s partition of a node that ran a migration.

## Cause

The lock was part of a change that waited for a view's build. The rollback's unlock arrived first, and found nothing to release.

## Fix

`BuildCoordinator.resolveBuildsBeforeUnlock` cancels the owner's pending changes. It was written to fence late rollbacks, and closes this
too.

## Test

`LockOwnershipSimulationTest.tableLockEndsWithATransactionThatAPartitionInterrupts`, which was an expected failure before.
