# Builds that use every machine

## Problem

A rebuild ran at 0.7 to 0.9 million rows/s on 24 machines, and by the first cause below more machines would not have helped. So 2 billion orders would have taken 40 minutes. A load that maintains its views was slower still.
A profile of such a load gave the shards 12% of the CPU time, and projectors and views the rest: every order replaces the rows of three aggregates, in every cut.
So a large load now fills the tables first, as users of other databases do, and the work went into the build.

## Causes and changes

| Cause | Change |
| --- | --- |
| An exchange read its producers in partition order. In a build, all consumers therefore read from the first pair of machines, then from the second, and so on | The initial step reads the producers in turns |
| A turn was one frame at first. But shards and view partitions use one hash, so in `order_history` most streams have no row of the spine, and no view received one before the slowest producer had finished its scan | A producer ends a turn on all its streams after each 48 KiB per stream of its total output |
| A consumer left a slow replica of its producer only when the other was three cuts ahead, and a build is one cut. So it ran at the pace of the slowest of all machines | It also leaves a replica that has nothing to send while the other is 16 frames ahead |
| A step wrote its state back whenever a few tens of megabytes were dirty. With a million keys per partition, that is one write to RocksDB for nearly every row | The initial step keeps dirty records in up to two thirds of the cache, and writes them once after its end |
| Rows reached `seller_dashboard` in random order. Every checkpoint stored all chunks again, and an index beyond memory would read and write a chunk per row | The last stage sorts the spine, in compressed runs on disk |
| A scan had one page of 256 KiB in flight, and the 400 streams of a worker shared 16 MiB, which is less than a frame each | With enough memory, pages have 1 MiB, and the streams share an eighth of the worker's memory |
| The six views scan `orders` eight times for each replica, which took 30% of the CPU time on eight machines | The scans that start together on one event loop share their pages |
| Loading the tables ran at a third of its rate after each change of a shard's leader. The new one has no key filter, so it read RocksDB for every row, and those threads starved the background scan that fills the filter | After one absent key, a seek shows that the store has no row with that shard key value |
| Each loop iteration ran a slice of a rebuild, but only one bounded turn of the clients. On eight machines, the writes of the connections on that loop had a p99 of 4 to 9 s | A build's slice runs after an iteration without other work, or after three times its own duration (`IdleQueue`). The same holds for a view that applies a build on its loop |
| With deferred state, the first checkpoint comes later, and a restart just after the activation repeated the whole scan | A build of over 5 million rows per partition is activated after one replica's checkpoint |
| `bench load --views-last` built three views twice, first with their implicit indexes | It creates all views in one transaction |

The order of a build's frames changed, and replicas must agree on it, so dataflows of compiler version 5 use the turns and the sort. Earlier ones continue unchanged.

## All changes together

`bench/time-builds.sh` with 8 million orders on twelve nodes of 5g that share one idle 32-core virtual AMD EPYC. The runs alternated. The earlier commit maintains its views during the load. The later one lacks the faster replica, the seek,
`IdleQueue` and the wait for a checkpoint. The CPU time includes twelve JIT compilers.

| Three runs each | cb14404c | e3f6eac7, views last |
| --- | --- | --- |
| Load with all views, s | 50.2; 44.2; 43.8 | 30.7; 28.6; 27.9 |
| Its CPU time, s | 1,157; 1,036; 1,006 | 645; 605; 590 |
| Bytes written per order | 1,738; 1,774; 1,843 | 776; 741; 756 |
| Rebuilding `order_history`, s | 8.9; 8.5; 7.8 | 5.6; 5.3; 5.3 |
| Rebuilding `seller_dashboard`, s | 10.7; 10.6; 10.4 | 7.7; 7.2; 7.2 |

Eight machines of six cores then loaded 250 million orders, which is the 62 million per partition of the largest run. Each column is one run, and the hosts stole a tenth to a quarter of the CPU time.

| | While maintaining the views | Views last, with the sort and deferred state | With turns by progress, shared scans and three workers |
| --- | --- | --- | --- |
| Million products | 10 | 10 | 3.75 |
| Tables; views, s | 160,000 to 200,000 orders/s | 343; 755 | 332; 428 |
| CPU time per order, us | 135 | | 22; 39 |
| Bytes written per order | | | 600; 430 |
| Peak disk of a machine, GB | | 15 | 12.5 |

Afterwards those machines held 230 bytes per order, with three replicas of the tables and two of the views.

## Two billion orders

On 64 machines of six cores, with 30 million products and 32 partitions, one run built all six views in 675 s. The eight machines had needed 428 s for as many orders per partition. They had an eighth of the products, and so fewer
lookup rows in each view partition, which may explain the difference. The build used 50 us of CPU time, sent 990 bytes and wrote 550 per order. The fullest machine reached 14 GB.

| Seconds | What ran | Cores of the nodes; idle, of 384 |
| --- | --- | --- |
| 0 to 430 | The scans and five views | 130 to 235; 90 to 190 |
| 430 to 560 | Mainly the lookups of `seller_dashboard`, on one loop per machine | 40 to 115; 200 to 310 |
| 560 to 650 | The merge of its sorted runs into the views | 120 to 185; 120 to 210 |
| 650 to 675 | The slowest view replicas | 30; 320 |

The tables wrote another 740 bytes per order, so **the target of 1 kB is missed at this size**. Under traffic, the machines then held 293 bytes per order, with two view replicas and the logs.
Without its interruption by a defect, the tables would still have taken over 10 minutes, so **the whole load misses 15 minutes** too. Orders arrived at 6 million a second once the [parent keys](parent-keys.md) were loaded, but `reviews` loaded
the same keys again, and took 234 s.

## Each change by itself

A temporary switch disabled one change at a time, for `REFRESH MATERIALIZED VIEW seller_dashboard` with 4 million orders and 300,000 products. Four nodes of 1500m shared four cores of a machine that was
oversubscribed several times, so the times are noisy, and only the bytes are exact. The variants ran in three shuffled rounds.

| Disabled | CPU time, s | Elapsed, s | MB written |
| --- | --- | --- | --- |
| Nothing | 60; 72; 60 | 19.8; 26.0; 19.5 | 862; 910; 935 |
| The sort | 72; 75; 87 | 24.0; 26.3; 28.1 | 1,339; 1,449; 1,328 |
| Shared scans | 65; 76; 88 | 23.6; 23.4; 29.5 | 844; 823; 973 |
| Deferred state | 65; 86; 74 | 22.6; 26.7; 24.1 | 933; 1,030; 952 |
| Turns, and with them the early start that lets the spine share its scan | 60; 71; 75 | 19.1; 23.7; 28.4 | 868; 970; 838 |
| Prefetching the state of lookups into the processor's cache | 61; 57; 58 | 23.1; 21.1; 20.4 | 804; 924; 1,005 |
| [Columnar compression](columnar-compression.md), which leaves LZ4 | 53; 45; 56 | 18.8; 18.2; 21.0 | 1,741; 1,643; 1,693 |

The sort saves a third of the writes. By the medians, it, the shared scans and the deferred state each save about a fifth of the CPU time, though the ranges overlap. Two partitions cannot show what the turns are for.
**The prefetch shows no gain here**, with 150,000 keys per partition. Those lookups were 12% of the projector loops with 2.5 million keys, but we never measured its effect there, and so deleted it ("Delete the prefetch of lookup state").

The other changes have only counts or simulated times, from their tests:

| Change | Without | With |
| --- | --- | --- |
| Deferred state: records written for 38,000 groups | 98,172 | 37,987 |
| One replica slows down fourfold: the build, in simulated time | Over 4 s | Under 4 s; the faster replica needs about 2.2 |
| Reads of the store for 50 orders of a new customer, without a key filter | 50 | 2 |

The seek was later measured by itself, at 5c03b34d. One node of two loops loaded 3 million orders, with a temporary switch that ignored its key filters, as a new leader must. The variants alternated on four cores of a busy machine.

| | Without the seek | With it |
| --- | --- | --- |
| Loading the orders, s | 10.0; 11.2; 11.8 | 6.8; 7.3; 6.1 |
| The node's CPU time for them, s | 34; 35; 36 | 21; 21; 19 |

**`IdleQueue` has no measured gain.** With traffic on the four shared cores, the write p99 was 43 to 98 ms without it and 49 to 82 with it, because the nodes waited for cores and not for their loops. The larger pages and windows
matter only on a network with delay, and were not compared.

## Turns and `IdleQueue` again

A temporary switch alternated them in running nodes, on idle cores of a 32-core AMD EPYC unless the row says otherwise.

| Change | Method | With | Without |
| --- | --- | --- | --- |
| Turns, with the early start | `REFRESH` of `seller_dashboard` with 5 million orders in six partitions, on twelve nodes of 2500m and 14 cores: seconds | 9.9; 9.2; 8.7 | 12.1; 11.2; 10.8 |
| | Its CPU time, s | 112; 98; 96 | 127; 111; 109 |
| `IdleQueue` | `REFRESH` of `order_history` on one node with two loops, at 100,000 operations a second: page p99, ms | 13; 31; 13 | 8; 12; 10 |
| | Write p99, ms | 17; 15; 13 | 13; 16; 15 |
| | The same on one loop of a busy machine, at 70,000 a second: page p99, ms | 43; 12; 35 | 20; 15; 31 |
| | Write p99, ms | 17; 13; 22 | 16; 15; 19 |

The turns save a fifth of the time. **`IdleQueue` again gains nothing**, and the rebuilds took as long without it. But neither version showed the write p99 of seconds on eight machines for which it was built, so these runs do not
show that it is unnecessary there. It stays until a cluster has run without it.

## What remains

- **One dataflow uses one event loop per machine.** `seller_dashboard` is the critical path: it started only after one of the first four builds, and one loop ran its scans, then its aggregates and lookups, then its merge.
  A build [now starts six](builds-under-load.md#two-more-changes-from-that-run). The lookups could have stages of their own on another loop, which would read their exchanges during the scan.
- **Each referencing table loads its own copy of the parent keys**, and until then each batch asks every shard. Those requests overloaded slow leaders until checks timed out with `55P03`. Sharing the keys needs proof that some foreign
  key fenced the parent's deletions ever since they were read.
- **Both projector replicas scan the tables**, as does each loop. RocksDB's iterator costs about 0.5 us per row.
- **A flat join is not sorted**, because only the view's limits stop a runaway join early.
- **A build resumes only through its sibling.** If both replicas of a partition restart, it repeats its scan. Its catch-up still needs the shards' logs and the controller's cuts since its start, which is at most about 40 minutes at the full load.
