# Automatic partition counts

## Problem

Both counts were 1 unless an operator set them. On 24 machines, every node would then store all views and apply 150,000 writes/s on one loop, so the full load needed two options.

## Options

| Option | Verdict |
| --- | --- |
| Start with one partition, and split when memory or a loop fills | A count changes only by a rebuild. It would fall into the first bulk load, with two copies in a memory that is already full |
| **Derive the counts from the nodes, and adapt only the placement to the data and the load** | Built. [The replicas of busy view partitions](placement.md) are the adaptive part; [that of the projectors](projector-moves.md) was removed |

## The rules

**One view partition for three nodes.** Three replicas cover three zones, and keep two when one fails. With a routing client, partitions [always win](view-partitions.md). With a stock driver, the table estimates the
CPU time per read for view maintenance and forwarding. It assumes 13.3 reads per write, 8 to 15 us per write and replica, and [11 us](forwarded-reads.md) per forwarded read. A whole unpipelined read takes about 45 us.

| Nodes | 6 | 9 | 12 | 24 |
| --- | --- | --- | --- | --- |
| One partition, us | 4 to 7 | 5 to 10 | 7 to 14 | 14 to 27 |
| One for three nodes, us | 7 to 9 | 9 to 11 | 10 to 12 | 11 to 13 |

From that we first partitioned from six nodes on, expecting a loss of at most 9%. **The measurement disagreed.** Six nodes shared eight cores of a busy machine, at 28,000 reads/s and 2,100 writes/s on 220,000 orders.
The settings alternated three times on one cluster, with 10 s of measurement each, about 30 s after the change.

| Cores of all nodes | One partition of each kind | Two |
| --- | --- | --- |
| Stock connections | 2.0, 2.4, 2.3 | 3.4, 3.1, 4.1 |
| Routed | 1.8, 2.5, 2.1 | 2.9, 2.8, 2.9 |

The estimate omits the fixed costs of each exchange and each batch of forwarded reads, which dominate far below saturation. So **clusters of fewer than twelve nodes keep one partition.** Twelve is where the estimate breaks even;
we have not compared the counts there, nor at saturation.

**One projector partition for six nodes, but at least four, rounded down to a power of two.** That divides the 64 shards evenly. The count is the parallelism of a build, and its price is the messages of each cut's exchanges.
The first rule had one for three nodes. On 24 machines, [half as many](packet-budget.md#the-trial-without-spans) made token reads a fifth faster and a load take 54% longer. We chose by the traffic, which is the main job. Larger clusters follow by extrapolation.

**A count changes only when it would double, or when its partitions no longer have two nodes each**, and only after a minute without a change of the nodes. Dead nodes count until they are removed: a failure must not start a rebuild of everything.

The replica counts needed no change. Views already divide all nodes among their partitions. Projectors keep two, since a third would add half to their CPU time and traffic, and a pair of slow machines is now repaired.

## What remains

- The counts ignore the size of the machines and of the data. Six to eleven nodes whose views outgrow one node read them from disk until an operator partitions them. That case should split by itself, from sizes that the replicas report.
- An upgraded cluster keeps its counts, because its stored 1 may have been chosen by an operator.
