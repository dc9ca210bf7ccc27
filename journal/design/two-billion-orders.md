# Planning for two billion orders

[Sizing](../../docs/sizing.md#two-billion-orders) and [the time table](time-table.md#two-billion-orders) have the run. This file has its questions, its rehearsals, and what computing its budget revealed.

## The question for the first run

Do 384 cores hold the limits with 2 billion orders and 30 million products, when at most the heads of the histories fit in memory? One machine cannot answer that, because its page cache and its disk
are far larger per order, and because 30 million products change the miss rates of three caches at once.

The rehearsal below cannot answer it either: it has 4 partitions instead of 32, so its exchanges have an eighth of the peers, and it waits for the slowest of 8 machines instead of 64.

We first planned 48 machines of eight cores. Only 24 GB of their 32 GiB disks turned out to be free for the data, which does not hold a rebuild. 64 machines of six cores have a third more disk, but repeat the product rows
more often, so that 7% of what pages need does not fit in memory. We chose them because a full disk stops the run, whereas a miss usually hits the operating system's cache.

## The question for the rehearsal

How fast does a machine of that shape load once `seller_dashboard` exceeds its memory, and how much disk do the load and the rebuild take at their peaks? Nodes on one machine share a disk and a page cache, and have
no network that costs CPU time. Eight machines with an eighth of the orders and partitions are the fewest that give each the same share as in the full run, with one view and one projector replica.

| Rehearsal | Finding | Change |
| --- | --- | --- |
| Maintaining the views during the load | 200,000 orders/s with [larger cuts](bulk-cuts.md), and 150,000 once the view memory was nearly full | The run [builds its views last](parallel-builds.md) |
| Views last, 10 million products | Two projector workers were saturated beside idle cores | Six loops have three workers. That was not measured by itself |
| The same | A pair of slow machines lost a replica to a node that already had one, whose disk then reached 22 GB instead of 15. A second such move coincided with the collapse of the full load | A slow replica moves only to a node with fewer |
| Views last, 3.75 million products, which matches the projectors' state | Tables took 332 s and views 428. The rebuild under load had not ended after 305 s, and `verify` took 155. The peak disk was 15 GB | None |

**The rehearsals underestimated every job**: on 64 machines, tables took 2.4 times as long, views 1.6 times and `verify` 2.5 times, and the peak disk was 23 GB. Eight machines have fewer stragglers, an eighth of the product keys, and a fifth of
the product rows in each view partition. We had also allowed no time for a failure, and so had to cancel the rebuild.

## Measurements

One node of 6g on four cores of a machine that was oversubscribed several times, so only the sizes count. Each is one run.

| Bytes per order, one copy | 24.3 million orders, one partition | 5.06 million, 24 view and 16 projector partitions |
| --- | --- | --- |
| Tables: at the end; peak | 37; 61 | 34; 34 |
| View blocks, with up to 40% unused: at the end; peak | 56; 63 | 79; 79 |
| Projector files: peak; after the release of the load's output | 61; 10 | 232; 100 |
| All files: at the end; peak; written | 115; 195; 592 | 367; 379; 867 |
| Temporary files of `verify` | 105 | |
| Rebuilding `order_history`: view files; projector files | | 33; 38 |

The second column has 16 projector partitions for little data, so its segments of output are small, and RocksDB keeps them in table files until its own compactions. That does not grow with the data.
With the generator's Zipf law, a partition of 8, 16, 24 or 32 references 29.2, 26.1, 23.0 or 20.4 of the 30 million products.

The first column gives 3 x 37 + 3 x 56 + 2 x 10 = 299 bytes per order for all copies, without the Raft logs, whose size does not follow the data. With 24 partitions the repeated product rows make it 368, or 289 with two replicas. It was 880.

## What the budget revealed

| Finding | Change |
| --- | --- |
| A build held the retained cut, so every stage of every other dataflow kept up to 2 GiB. With all partitions of an index on one pair, that is about 11 GB on one machine after 15 minutes at the full load (computed) | The controller also announces the cut that the active dataflows need |
| The load of 24 million orders ran 150 s ahead of its views. Their memory was full of unwritten blocks, they stopped for 15 to 30 s per checkpoint, and after 5 s the controller took them for failed and stopped pacing | Bulk writes wait for 30 s. A checkpoint syncs once per mebibyte of compressed blocks, which is a third as often. The load was not repeated |
| A restart loaded spines until the memory was full, and no lookups, although a page needs twenty buckets and one chunk | All lookups load first |
| The last quarter of a `verify` of 303 million orders was one replica's check of its storage, in one chain of requests | Its five phases run concurrently. Not measured |

## Pages with only the heads in memory

One node of 6g ran on 12 cores of an otherwise idle 32-core AMD EPYC, with 22.2 million orders and 1.42 GB of view memory, which is about the size of the heads and lookups. After a restart, we dropped its block files from the page cache
once a second, and sent 56,300 reads/s and 4,200 writes/s for 30 s of warm-up and 12 s of measurement. The commits alternated, and each run used other keys. The disk is virtual, so its host may have cached the files.

| Three runs each | `2716340f`, with LZ4 | `084db0e2`, by column |
| --- | --- | --- |
| History p99, ms | 1.66; 1.38; 1.41 | 1.34; 1.23; 1.34 |
| Disk reads in thousands: warm-up | 306; 219; 242 | 210; 152; 176 |
| Disk reads in thousands: measurement, with 670,000 reads | 65; 39; 48 | 38; 32; 36 |
| After the one load: view files; projector files, MiB | 3,181; 1,650 | 1,408; 1,065 |
| Bytes that the kernel wrote per order in that load, one copy | 1,405 | 1,092 |
| Reviews loaded per second | 208,000 | 155,000 |

All six runs held every limit. On an oversubscribed machine, the same experiment gave a p99 of 6 to 342 ms, with writes as slow as reads.

## The load became slower

A load of 253 million orders on 24 machines took about 690 s with these changes and others of the same day, and 391 s before. One cause was [small cuts](bulk-cuts.md), and another that all dataflows of a node shared one worker. On three nodes the load is 15 to 23% slower, of which the
[checksums](table-checksums.md) explain about 4%. We suspect compression for the rest. In the large load most output also stayed on two to four of the eight projector partitions. That load has not been repeated.

## What is not done

- **Random insertions into an index that exceeds memory** cost a read and a write of one chunk each, on one checkpoint thread per replica. A build avoids that by [sorting its rows](parallel-builds.md), but a load into an existing view does not.
- **A projector keeps the whole output of a build** until every replica has stored it, because a stage has no checkpoint within a cut. That is the largest item of a rebuild.
- **Retention still follows memory.** A node keeps 16 bytes of log per byte of its index memory, about 18 GB on a machine of 32 GiB, and the controller 64 MiB of cuts, about 40 minutes. Neither limits this run unless the rebuild is very slow. No job depends on the 60-minute pin
  of a transaction any more.
- **Product rows are repeated in every partition.** They are half of the views' disk and a third of the memory that pages need.
