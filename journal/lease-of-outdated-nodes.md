# A node that missed the upgrade or a removal answered from an old schema

**Found by** the model that wrote the [serving lease](serving-lease.md), as two gaps in its proof.

## Symptom

`DROP MATERIALIZED VIEW` returned, and a cut-off node kept serving the view:

1. if it was cut off while the feature version rose to 2, or
2. if it was cut off with shard nodes that were then removed or replaced, and whose processes kept running.

## Cause

The controller's leader judged leases by its own metadata, and a cut-off node judges them by older metadata. Under version 1 it needs no
lease, and before a removal it counts the removed node's vote.

## Fix

Such a node cannot refuse: it sees what it would see if the controller had failed, and must then serve. So the schema change waits.
Each `ClusterNode` records what its process may have missed, which a new leader therefore knows too.

- The rise to version 2 sets `isLeaseExempt` on every node, and no schema change returns while a node has it. To keep that rare, the
  upgrade is refused while a node is down without having shut down, both at its start and when its rebuilds end.
- The removal of a shard node that did not shut down adds 1 to every node's `retiredVoteCount`. A replacement adds 2, because the
  successor's vote must be cancelled too. `LeaseTracker` adds the largest count to the nodes that lack a cut.

Both are cleared when the node reports a later cut, shuts down, is named as lost, starts again or is removed. The count is also cleared
once the cut at which the node went down has expired. So only a member that crashed or is cut off can prolong the wait, and starting,
replacing or removing it always ends it. The error names it.

## Cost

- A crashed node must be started, replaced or removed before the upgrade. One that crashes in the 3 s before the version rises makes
  schema changes fail with `08007` until then.
- If most shard nodes crash together, removing only some of them may no longer be enough for schema changes. The same can happen if
  they crash one by one, and the controller's leader changes with the last: a new leader does not know which leases have expired.

## What remains

- The removed or replaced process itself can serve, if it missed the upgrade or is cut off with a majority of the shard nodes that it
  knows. The controller cannot tell it from a dead one, and waiting for it would block schema changes for good after a machine is lost.
  `removedProcessRefusesReads` is the expected failure.
- A successor that starts with a copy of the data directory counts as a restart. Counting every change of address as a replacement
  was rejected by reasoning: where each restart changes the address, a restart of two of three nodes would block schema changes.
  `changeWaitsForANodeWhoseMajorityWasReplacedByACopy` is the expected failure.

## Test

In `ServingLeaseSimulationTest`, `changesWaitForANodeThatMissedTheUpgrade` and `changeWaitsForANodeWhoseMajorityWasRemoved` replace two
expected failures. Those required that the change returns and that the node refuses, which no protocol can do for the reason above. The new
ones require that the change does not return while the node answers. Further cases cover a replacement, and each way to end the wait.

On real processes behind proxies, the `DROP` returned beside a stale node in both cases before the fix, and now fails with `08007`. Schema
changes took at most 3.4 s after a replacement, a drain and removal, the removal of two dead nodes and a forced recovery, all beside a dead gateway.
