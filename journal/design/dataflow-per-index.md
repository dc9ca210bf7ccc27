# One dataflow per index

## Problem

Views must survive rebuilds, definition changes, `TRUNCATE`, repartitioning and the loss of replicas. Each of those is
hard if operators are shared between views. Maintenance also shares event loops with Raft and reads, so no step may run
long, and it has a budget of about 5 us per checkout and replica for the six Nestmarket views.

## Decisions

The alternatives in this table were rejected by reasoning, not built.

| Choice | Alternative | Why |
| --- | --- | --- |
| Each index is an independent dataflow, with views on views inlined | A shared operator graph | Every life-cycle event becomes "build a new dataflow and swap", and one slow view delays no other. The price: Nestmarket computes `product_ratings` four times and the two other aggregates twice, so an order updates four groups instead of two. Log entries are still received and decoded once per node. |
| Operators are pulled one change at a time | Pushing batches | A step can pause anywhere, also inside a fan-out of millions of rows, with no queue between operators. Output is independent of pauses, so replicas emit identical frames and a consumer can fail over inside a cut. |
| Stages between exchanges advance and checkpoint separately | One step per partition | Otherwise each cut costs one network delay per exchange before the next can start. |
| Output spills to the store | Blocking the producer | A deterministic merge over bounded buffers deadlocks when partitions are skewed, and a slow consumer must delay nobody. |
| State is a point map, with a B+tree of entries for each join key | Range scans over RocksDB with an overlay | One lookup for a small key, no tombstones to skip, and a key with millions of rows never has to fit in memory. |
| A step that spills state deletes its checkpoint record | An undo log | Such steps are builds or rare; a crash in one costs a copy from the sibling, or a rebuild. |
| A change feed is a dataflow | Reading a view's stream | A view's stream is factorised and holds rows that exist only within a step. A feed needs flat, consolidated rows. |

## Measurements

The budget is missed. At 10,000 writes/s of the benchmark mix (a checkout has two orders on average; 20,000 customers, three
nodes on 6 cores), stacks in the projector took 5.4% of the cluster's CPU: 13 us per write and replica, without socket
writes and compaction.

Aggregation is bound by cache misses. CPU per input row of `sum` over 1 million uniformly chosen groups, 100 rows per
step, operators only, three alternating runs on a heavily shared machine:

| Version | ns per row |
| --- | --- |
| `HashMap<ByteKey, Group>` | 1201, 1150, 1001 |
| Intrusive hash chains, short keys compared by fingerprint | 826, 787, 878 |
| Also prefetching 32 groups at a time | 620, 481, 609 |

The first version divided the dirty-memory budget equally among stages, so a build rewrote the same B+tree nodes at every
spill. Letting long steps share a second allowance cut the CPU of store writes, flushes and compactions in a flat rebuild
of 2 million rows on 2 GB nodes from 63 s to 27 s (one run each, shared machine).

Three changes followed profiles, and their gains were not measured alone: checkpoints every 20 s instead of 5 s, reading
output segments by key instead of by seek, and batching sends and probes when a node has many subscribers.

With a cache of 41 MB, a self join and a `min` with `count(DISTINCT)` over 400,000 rows took 901,000 cache misses on one
node and still verified equal.

## What the tests found

The operators passed the simulated fault test on its first run. Comparing random views with PostgreSQL, and planning
100,000 more without a cluster, found two faults, both before the operators:

- A computed key of an inner lookup join made the layout planner throw. Every view and projector node planned the same
  definition and halted, again after each restart. Deterministic replicas share their bugs, so a failing compilation or
  step now fails one dataflow and not the node.
- `bytea` literals compared by identity, so `GROUP BY` did not recognise a repeated expression.

After those fixes, 10,200 random views in three partition layouts equalled PostgreSQL 18 after each of 12 steps; 6,926 of
them had rows. The tables are small, so that test missed a fault that the first large flat repricing found: removing a
whole inner node of a view's chunk directory.
