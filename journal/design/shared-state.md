# State that several indexes repeat

## Problem

[Each index is its own dataflow](dataflow-per-index.md). Nestmarket computes the ratings four times, the sales and the totals twice, and two indexes hold the same product table. We measured where that matters before
choosing a design.

## Measurements

**The main job gains little.** In a profile of 24 machines at the full load, all projector stages took 5.7% of the nodes' CPU time, and the aggregates 1.5%. Sharing would save about half of the latter. No state was read from disk.

**So does the disk.** For 2 billion orders and 30 million products, we estimate the tables that two indexes have in common at 10 to 15 bytes per order in all copies. Far more is repeated between the *partitions* of one index:
`order_history` stores a product in each partition that references it, about 230 million rows at 8 partitions. One table of all products on each node would be as large as that.

**Many views over the same joins gain much.** One node ran 28,000 reads/s and 2,100 writes/s on 550,000 orders of 500,000 products. We then added 30 views, each a tenth of `order_history`, `seller_dashboard` or `product_page`
by a range of ids. This is one run on a busy machine; samples are of Java stacks in 15 s.

| | Six views | 36 views |
| --- | --- | --- |
| Cores | 0.99 | 1.66 |
| View memory; projector cache, MB | 289; 59 | 1,575; 349 |
| Samples in aggregates | 115 | 670 |
| Encoding lookup rows | 23 | 191 |
| Encoding spine rows | 36 | 145 |
| Other projector work | 204 | 507 |
| Applying lookup rows | 88 | 726 |
| Other work of the view writer: frames, spines, logs, publication | 295 | 1,072 |
| Reads and everything else | 3,018 | 2,927 |

The further views hold one more copy of the spines, but eleven times the lookups. Lookups cause at least half of the added CPU time, and probably most of the remaining rows, since they are why nearly every cut changes every view.

## Options

| Option | Verdict |
| --- | --- |
| An index takes an aggregate's changes from the stream of the view that already computes it | It saves the first row of samples, a fifth of the increase, and no view memory. It also brings back the hop between pairs that [spans](projector-spans.md) removed |
| One operator graph for all indexes | Every rebuild, repair and merged span would affect all views |
| Send a lookup row only where it is referenced, also with one partition | Saves view memory for selective views, but adds a product table to each dataflow's projector state |
| **A lookup is a dataflow of its own, which reads join to a spine** | Built. It is the only one that removes the work on both sides |
| A read joins the lookup of another index directly | It needs no further copy, but that index's errors, lag, drop and rebuild would all reach the others |

## Design

A shared table is a dataflow whose spine has no rows. The layout of each user names it, and maps its own columns to those of the table, so stored layouts and released data need no migration.

| Question | Answer |
| --- | --- |
| Which lookups are equal? | `PlanNormalizer` rewrites scans, filters, projections and aggregates over table ordinals. A table covers another if it has the same rows and keys, and further columns only if those cannot fail |
| Partitioned views | We had planned to keep `REFERENCED` lookups private, which would have left the products unshared on every large cluster. A filter only removes references, so the table of the unfiltered index covers the filtered ones |
| When is a table shared? | From the third index on. With the second, there would be as many copies as before and one more dataflow. Sharing from the first would give Nestmarket eleven dataflows for six, to save one product table on small clusters and nothing on partitioned ones. That is computed, not measured |
| Which cut does a read take? | The newest that the index and its tables have all applied. They retain each other's cuts for up to 12 s of lag, so that one stopped index cannot make a shared table's versions grow without bound |
| A shared replica restarts | Its users on that node close and recover from their checkpoints. Readers take no lock, so exchanging a table under them could validate a read against the wrong one |
| A shared table fails or is lost | Its projectors count as its users', and its view replica's failure is reported by theirs. The existing restores and rebuilds then apply. It is never rebuilt itself |
| The audit finds a difference | It cannot tell which table is wrong, so the shared replicas are quarantined too. A rebuild never uses the tables of the dataflow that it replaces |

So **Nestmarket's own six views share nothing**, unless a third index appears and they are rebuilt. This does nothing for 30 million products, or for the disk per order.

## Results

`bench/time-further-views.sh` on 32 cores of an AMD EPYC, with 500,000 orders and 300,000 products, 12 s of warm-up and 5 s per rate. Builds with and without sharing alternated three times. The host delayed the cores by 46, 59, 14, 4, 0 and 0 s, so the runs differ by a factor of two.

| One node of four cores | Without sharing | With sharing |
| --- | --- | --- |
| Creating the 30 views, s | 32; 30; 26 | 10; 11; 9 |
| Thousand writes/s alone: six views, then 36 | Not finished | 28.6, 24.1; 32.3, 31.6; 44.0, 40.5 |
| Thousand reads/s in the mix: six views, then 36 | Not finished | 150, 165; 223, 222; 251, 287 |
| View memory in MB: six views, then 36 | Not finished | 723, 1,050; 742, 1,125; 760, 1,220 |

| Two nodes on eight cores, two partitions | Without sharing | With sharing |
| --- | --- | --- |
| Creating the 30 views, s | Not finished; 40; 36 | 15; 16; 13 |
| Thousand writes/s alone; reads/s in the mix | Not finished | Only the third run finished: 41.8, then 24.4; 332, then 253 |

We gave each run 100 s, which was too little, so **the rates without sharing are missing**. On d454a023, 30 further views had left half of the reads and a third of the writes.
One node now keeps 84 to 98% of its writes. Its reads with six views were measured with a cold JIT compiler, so they show only that no large loss remains.
**Two partitions miss the target of 80%**, with 58% of the writes and 76% of the reads in one run. We suspect the relay stage that each spine has there, but have no profile.

At 80584697 we repeated the one-node runs on three cores of a heavily oversubscribed machine. They kept 82, 65 and 153% of the reads and 87, 42 and 178% of the writes, which shows only the machine's noise.

In a profile of one node with 36 views under writes alone, projector stages had 15% of the Java samples, the view writer 15%, and the shard node's [checksums](table-checksums.md) 11%, since each spine's filter is evaluated on every row image again.

## Checks

`SharedLookupSimulationTest` compares the views with their queries in one snapshot while tables stall, nodes lose their disks, partition counts change, and views are dropped and rebuilt; 48 seeds passed. We also let every index share its lookups,
and ran 40 seeds of `ClusterSimulationTest` and 210 of `FeatureSimulationTest`. That found one bug, an audit that assumed an index key.

## What remains

- Indexes with a flat join, a joined sort key or an aggregate in the read share nothing, nor do lookups from `DISTINCT ON` or from joins.
- The first two indexes keep their copies until a `REFRESH`. The controller does not know an index's size, and so cannot tell when that rebuild is cheap.
- A build waits for a checkpoint of its own large scan, but not for that of a shared table. `lockstep.build_progress` does not show the shared scan either.
- The limits on the heap for partitions do not count shared dataflows.
