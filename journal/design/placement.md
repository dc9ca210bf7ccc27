# Placement that rests

## Problem

On 24 machines with 253 million orders, view nodes changed partition 14 times in 21 minutes, six times with no client connected.
Each move copied 5 GB, and the last 115 s of a 480 s rebuild passed with all rows done while nodes moved. One view partition without
a replica rebuilt all partitions of its index. Replica sets formed trios only if 3 divided the node count.

`PlacementChecker` states the rule: a node receives a copy of existing data only after a node was added, drained, resumed or declared dead,
or a setting changed. `PlacementSimulationTest` runs it under pauses, restarts, bursts of reads and builds. All 20 seeds failed
before this change, and 150 pass after it.

| Cause | Found by | Change |
| --- | --- | --- |
| 15 s of uneven reads moved a node, at a gain of 1.15 | The checker, 11 seeds | The imbalance must last 10 minutes, and the gain be 1.5. All its moves then start together |
| The scans of `verify` and of the audit counted as reads | Reading the code. It would explain the moves without clients | Reads at an exact cut do not count |
| A partition whose nodes were all down for 3 s got other nodes for good, and the doubled nodes were then rebalanced | The checker, 9 seeds | The layout ignores `down`. A build or a restore uses substitutes, which are dropped when the nodes return |
| A dead view node made the first partition give up a healthy node | Reading the code | The counts start from the nodes that each partition still has |
| A move could start under a build or a `verify` | The full-size run | `RebalancingGate` defers it. Repairs and drains do not wait |

Our first version counted only live or used nodes as hosts. An unused node that restarted then shrank and regrew a partition, which the checker
found in the eighth seed.

We kept the move for a lasting imbalance, because a partition's reads cannot go to the nodes of another. With three replicas each, a partition now needs
2.25 times the reads of the quietest. The continuous audit does not close the gate: it always runs, so nothing would ever move.

## Shard replica sets

Each pair of nodes that shares a shard exchanges frames in every round, and a follower with several leaders syncs more often. The
old planner gave each replica to the least loaded node, which drifts as soon as the zones differ in size.

`ShardCells` divides the nodes into disjoint cells of three, and adds the remaining nodes to some of them. A cell gets shards in
proportion to its size, so all nodes lead equally many. The result is stored, and planned again only when the hosts or the replication factor change.
The ids of a new cell's shards are consecutive, since a node's lane is the id modulo its lane count: with 24 nodes, all shards of a node were on one lane.

| New cluster, 64 shards, three zones | 7 nodes | 23 | 24 | 25 | 32 | 64 |
| --- | --- | --- | --- | --- | --- | --- |
| Replica sets, before; after | 6; 3 | 56; 9 | 8; 8 | 64; 9 | 64; 12 | 64; 22 |
| Pairs of nodes that replicate, before; after | 14; 8 | 120; 25 | 24; 24 | 136; 26 | 139; 34 | 149; 65 |

These are counts from the planners; we did not time a cluster of 25 nodes. Alignment has two costs:

| From 24 nodes to | 23 | 25 | 27 |
| --- | --- | --- | --- |
| Shard copies; the least that balance alone needs | 20; 8 | 9; 7 | 21; 21 |

- A dead node dissolves its cell. The eight copies that restore redundancy go first, and already to their final nodes.
- The leaderships of a slow or lost node can go only to its two peers, which then lead 1.5 times the mean, or one of them 3 times.

We rejected shares by the capacity of a cell's smallest zone: replicas would be more even, but leaderships, which cost more, less so. A cluster that an earlier
release placed keeps its sets until its nodes next change, because an upgrade is no cause to move data.

## Projectors beside shards

At the full load on 24 machines, shards committed in 46 to 70 ms on the nodes with busy projectors, and in 19 to 31 on the others. Fewer leaderships for those nodes would have changed nothing by themselves:
projectors took consecutive node ids, as cells do, so they filled five whole cells. `ProjectorRanking` now spreads them, which leaves one node without projectors in each cell, and that node leads half of the cell's shards.
It also rotates the zones, or all such nodes would be in one.

The controller's first voters share a cell, so two of them now get projectors. Under load they [leave for nodes with shorter link delays](health-model.md#the-controllers-moves).
We did not let the leaderships follow the projectors' measured load, which would move them whenever the load changes.

Twelve local nodes of two cores, with four projector pairs, served 244,000 reads and 18,000 writes per second for 15 s, after 38 s of warm-up. Three runs each alternated on a 32-core virtual machine.

| In ms | Before | Both changes |
| --- | --- | --- |
| Write p99 | 15.0; 14.5; 12.4 | 13.6; 9.7; 9.2 |
| Mean `commit` on the slowest node | 0.86; 1.0; 0.78 | 0.75; 0.71; 0.71 |
| Mean `report` on the median node | 4.0; 4.1; 4.0 | 4.2; 4.3; 4.2 |
| Order history p99 | 7.9; 4.6; 4.5 | 7.9; 4.2; 3.8 |

One machine has no saturated links, which were most of the difference on 24. An existing layout stays as it is, since this is no cause to move data.

## Restoring one view partition

| Option | Verdict |
| --- | --- |
| Serve the lost partition from a new generation, and the others from the old | Two sets of projectors for good, and every read and audit must handle mixed generations |
| Build a hidden replica, and copy its checkpoint | Stores the partition twice, and needs a checkpoint at a cut that neither dataflow merges |
| **Load the initial cut of a temporary dataflow, then follow the old stream** | Built |

`PartitionRestorer` starts a copy of the definition without view replicas, at a cut that a healthy partition has applied. It relies on an invariant: **what a
replica stores at a cut is a function of the tables at that cut**, not of the changes that led there. Ties and equal numerics are already ordered by their bytes.
A layout that remembers history would break the restore.

The two streams divide the restored cut into different frames, so a checkpoint within it is stored as unusable. Without that, a restart resumed
the wrong stream, in every seed of `PartitionRestoreSimulationTest` that interrupts a restore. Our first test missed this planted bug, because its partition was too small to checkpoint.

The other partitions need no memory for a second copy and apply nothing twice, and the generation stays. **The projectors still scan and join everything**, so we expect the
outage of the lost partition to be about as long as with a rebuild; it was not timed. Dropping the other partitions' rows right after the scan would shorten it. A restore that
fails, as when the projectors have released the cuts since its start, is followed by a rebuild. So is any failure but missing state, such as a difference that the audit found.

## Readiness

A view that failed on all nodes made all of them unready, for 65 s in one run, and a node that received a replica became `recovering`. Views and projectors now count only until a
node is up, since its reads go to siblings afterwards. A starting node does not wait for a partition that no node can serve, unless no view node is up: the
start after an upgrade or a forced recovery still ends when the views are readable.
