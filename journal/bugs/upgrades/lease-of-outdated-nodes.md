# A node that missed the upgrade or a removal answered from an old schema

**Found by** the model that wrote the [serving lease](../../design/serving-lease.md), as two gaps in its proof.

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

## Second fix

The removed or replaced process itself could still serve, and a successor with a copy of the data directory counted as a restart. The controller
cannot wait for such a process, which may be dead. So the process must be unable to collect a majority that the controller does not wait for:

| Its majority contains | Why no schema change returns beside it |
| --- | --- |
| A member whose `retiredVoteCount` is set | The first fix |
| A member whose count was cleared because it had long been down | New: a node counts no vote of a node that is down or suspended in its own metadata. Every lease holder has the cut that says so |
| Only removed or replaced processes, such as drained nodes | New: the majority must include a majority of some shard's voters and target voters. That shard can neither move nor adopt a schema without one of them |

A start at another address now counts as a replacement, unless the predecessor had shut down. That had been rejected for its cost, but the cost
arises only while a further member is down without having shut down, and the error names that member.

It costs this:

- Without a controller, a majority of the shard nodes in which no shard has a majority no longer serves views. Nor does one that needs a node which
  was down or suspended when the controller failed.
- If a crashed shard node restarts at another address while another member has crashed too, schema changes can fail with `08007` until that member is
  started, replaced or removed.

## Third fix

An independent model tester of the cluster found a regression of the second fix. A gateway had long been down when all shard nodes crashed and restarted at
new addresses, and every schema change then failed with `08007`. Only the former leader knew that the gateway's lease had expired, and six retired votes
kept the new one from establishing it. The leader now stores the expiry as `ClusterNode.isLeaseExpired`, until the node is live again or a recovery is forced.
That costs one change of the metadata per crash. `expiredLeaseDoesNotBlockChangesAfterARestartAtNewAddresses` failed before it.

## What remains

- A node that crashes together with the shard nodes and stays down still blocks schema changes after they restart at new addresses. The controller sees the same as
  if that node were cut off with the originals of copied directories, where returning would allow wrong answers.
  `gatewayThatCrashedWithTheClusterDoesNotBlockChangesAfterARestartAtNewAddresses` is the expected failure.
- A process that missed the upgrade serves without a lease, as version 1 requires, and its removal or replacement has to end the wait for it.
  `replacedProcessThatMissedTheUpgradeRefusesReads` is the expected failure.
- A copy of the data directory at the same address sends what a restart sends. An inode number would not expose a copied volume. Counting every restart after
  a crash as a replacement would block schema changes after ordinary faults. `changeWaitsForANodeWhoseMajorityWasReplacedByACopyAtTheSameAddress` is the expected failure.

## Test

In `ServingLeaseSimulationTest`, `changesWaitForANodeThatMissedTheUpgrade` and `changeWaitsForANodeWhoseMajorityWasRemoved` replace two
expected failures. Those required that the change returns and that the node refuses, which no protocol can do for the reason above. The new
ones require that the change does not return while the node answers. Further cases cover a replacement, and each way to end the wait.

On real processes behind proxies, the `DROP` returned beside a stale node in both cases before the fix, and now fails with `08007`. Schema
changes took at most 3.4 s after a replacement, a drain and removal, the removal of two dead nodes and a forced recovery, all beside a dead gateway.

`removedProcessRefusesReads`, `removedMajorityOfShardNodesRefusesReads` and `changeWaitsForANodeWhoseMajorityWasReplacedByACopy` failed before the second fix.
