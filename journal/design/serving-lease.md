# A cut-off node answered from an old schema

A fault run with pauses of 36 s first showed it, and P5 was then narrowed to nodes that are not `down`. An independent model tester of the
clients showed that a cut-off node served a replaced view and old rows without limit, and let a dropped user log in and read.

## Cause

A schema change waited only for live nodes, and a node never asked whether its metadata was current.

## Fix

A statement or login needs a lease, checked after the request has arrived (`ServingLease`). A lease lasts 3 s from before its request.
Each grant names its sender's latest cut, and counts only once the node has that cut and is live in its own metadata. It has three sources:

1. The controller's leader, after a ReadIndex.
2. Any node, which passes on the rest of its own lease. So leases follow the relay tree, and the leader serves at most 25 nodes,
   [plus those with shards](../bugs/membership/hand-over-behind-a-relay.md).
3. A majority of the shard nodes, asked only when renewals fail. A node that lacks a peer's cuts fetches them from it.

Let t be a time at which some node of every such majority has cut c. Every lease that is requested after t gives its holder c, so
3 s after t, plus a tenth for clock rates, only nodes with c hold leases: c has *expired* (`LeaseTracker`).

A schema change at cut s waits, as before, for every live node. It also waits until s has expired, or the cut m at which the last of
the other nodes went down. After m has expired, those hold no lease, because they would know that they are down. So a change is
delayed only just after a failure. A new leader does not know m, and takes its own first cut.

The first version also waited after every start of a node and every new leader, and noted expiries only from then on.
`FeatureSimulationTest` then completed 532 schema changes, below its minimum of 900. It now completes 1,308, as without leases.

A restarted node needs no rule of its own: it joins with the leader's state, never with its disk's.

## Rejected designs

These were rejected by reasoning, and not built.

- **A majority of all nodes.** Stopping most gateways would block every schema change. Shard nodes are those that writes need anyway.
- **Waiting for a whole lease whenever a node is down.** Each statement of a migration would take 3.3 s for as long as one node is dead.
- **Admitting one node at a time.** A cut-off majority does not know of new nodes, which could outnumber it. Delaying joins would block
  replacements when they are needed most. Instead a new shard node (`ClusterNode.isNew`) counts for the leader only once the old ones know it.
- **Making `remove_node` wait.** With a majority of the shard nodes gone, neither DDL nor the removal could ever finish. The manual
  already requires that the process is stopped.

## Cost

- The last survivor of three nodes refuses reads and logins. Before, it served its last cut. No protocol can keep both that and P5,
  because the survivor cannot tell dead peers from a partition.
- A node that reaches its peers but not the controller's leader is `down`, and now refuses too.
- P5 assumes similar clock rates. P1 to P4 use no clock.
- Schema changes need half of the shard nodes, and [wait once](../bugs/membership/lease-wait-after-a-stop.md) after a node has failed.
- Executing a prepared statement reads the clock once; Parse and a simple query do so once more. The effect was not measured.
- Each node sends one request to each parent every 400 ms.

## Gaps

The first version ignored nodes that miss the upgrade, a removal or a replacement. [Their entry](../bugs/upgrades/lease-of-outdated-nodes.md) has the fix and what remains.

## Test

`RandomLeaseSimulationTest` checks P5 through long pauses and partitions, and failed 11 of its 16 seeds before the fix.
`ServingLeaseSimulationTest` and `CutOffNodeSimulationTest` have the single cases.
