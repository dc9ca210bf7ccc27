# All DDL failed after a forced recovery

An independent model tester of operations recovered one survivor of three nodes. Every schema change then failed with `08007`, even after two
nodes with new ids had joined.

## Cause

The lost nodes stay in the metadata. `LeaseTracker` took them for a cut-off majority that might still grant [leases](../../design/serving-lease.md).
New shard nodes count only once half of the old ones know them, so they never did.

## Fix

The recovery marks each lost node as stopped (`ClusterNode.isStopped`). A stopped process holds and grants no lease, and its successor
joins with every earlier cut. So the tracker counts it as having the latest cut, and does not wait for its lease. A join resets the mark.

Removing the nodes instead was rejected: a shard without a surviving voter still names them.

## Cost

Until they are removed, lost nodes still count in the majority that a node needs for a lease without the controller.

## Test

`ForcedRecoverySimulationTest.schemaChangesDoNotWaitForLostNodes` failed all 6 seeds before the fix.
