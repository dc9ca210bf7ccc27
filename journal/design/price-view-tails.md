# The slowest reads of the price views

## Problem

[The read-time layouts](read-time-joins.md) left token reads of up to 857 ms, a bulk repricing that got a third of the concurrent writes refused, and flat joins
beside any filter that can fail. **At the standard size, token reads now hold their target once the nodes are warm. The other pages just miss their limits, and flat fan-outs and bulk repricings miss theirs by far.** The last section says what stands in the way.

We wrote two more schemas before changing anything for them, `brokerage.sql` and `parcels.sql` in `bench/fan-outs/`, and compared 26 page definitions of a marketplace with
PostgreSQL while its tables grew from 2,000 to 24,000 order lines, changed and shrank. 23 pages were accepted and equal at all four points; the others use recursion, `now()` and full-text search.

## What we found

| Cause | How we knew | Change |
| --- | --- | --- |
| The fan-out debt was repaid per cut, so a quiet cluster deferred moderate fan-outs | In the simulator, 10,000 rows twice a second took 263 ms | It is repaid by the cuts' times, at 400,000 rows a second |
| A large filtered key rewrote every row that still passed | The join emits both halves of an update for each match | `UnchangedRowFilter` drops equal pairs. A repricing that changes 10 results of 1,000 sends 11 changes |
| A stage that was mostly dirty made each slice scan all pages of the cache | 437 profile samples, against 373 in the operators, during a build of the sorted view | `StateCache` skips each page once |
| A page whose groups used up its work budget returned no row and the same continuation | `jsonb_agg` of built objects never returned for a customer with 500 orders | The batch that has been computed is written |
| Any expression below the join that can fail, even `->>`, kept a filter flat | `id % 10` | Only the expressions above a lifted condition count, and division by a constant is safe |
| A filter on a lower view's computed column was not lifted | `CREATE` gave its notice for `late_parcels` | `FilterLifter` also looks through projections |
| Small transactions were paced for the lag that one large cut left | The refusals began when the views advanced again | See [backpressure](backpressure.md#large-transactions) |

A replica's own clock cannot repay the debt, because replicas must defer the same changes. A cut's time is the same everywhere, but old cuts have to be fetched,
so only a step with a large change asks for it.

## The other schemas

One node of 12g on six otherwise idle cores. Commit eb708935 with the last change to `FilterLifter` alternated three times with a copy in which the first three changes and the pacing were undone.
Each run lasted 8 s, with 2,000 reads and ten changes a second from one pool. The figures are milliseconds from a change to its page.

| Page | Before: medians; slowest | After: medians; slowest | Affected by |
| --- | --- | --- | --- |
| Parcels: summary | 28, 23, 36; 326, 235, 359 | 27, 22, 15; 70, 69, 56 | The debt |
| Parcels: arrivals | 178, 169, 133; 437, 533, 281 | 156, 140, 102; 418, 284, 481 | The debt |
| Parcels: late | 7, 9, 5; 27, 14, 32 | 9, 6, 5; 22, 12, 18 | |
| Parcels: p99 of the other reads | 40, 235, 44 | 6, 10, 5 | The debt |
| Brokerage: losses | 51, 110, 48; 278, 330, 341 | 46, 24, 27; 206, 35, 150 | The debt and the unchanged rows |
| Brokerage: positions and worth | 4 to 7; 26 | 4 to 6; 38 | |
| Billing: balance | 37, 37, 61; 795, 308, 1,157 | 33, 50, 24; 789, 966, 436 | |

No read failed, but three pages miss 100 ms. By our estimate, `arrivals` rewrites 44,000 rows for each change, in about 60 shops that are too large to be sorted by the read and too small for groups.
Billing ran first after each restart, on cold code, and its other reads had a p99 of 150 to 450 ms in both versions.

## The standard size

Three nodes of 10g on six cores, 13 million orders, the mix at 60,000 operations a second, and the pool of 20 connections at ten repricings a second. **The procedure was faulty:** each run began 15 s after a restart, and
the run before it had ended with a bulk repricing, which the projectors then computed again. Two of three runs failed for that lag. [The runs with a corrected procedure](#the-standard-size-again) are below.

| Slowest read after a repricing, ms | Sorted by price | `price_drops` | Sum by seller | `cart_total` | The mix's p99: page; write; token read |
| --- | --- | --- | --- | --- | --- |
| The third run | 418 | 254 | 91 | 50 | 11; 29; 22 |
| One node of 12g on six busy cores, without that fault: the first run | 161 | 73 | 61 | 24 | 36; 49; 56 |
| Its second run | Refused for a lag of over 5 s | | | | |
| One run on one node with three busy cores, at 30,000 a second, before the changes above | 29 | 18 | 27 | 22 | 7; 12; 14 |

With the same three nodes and `join_strategy = 'flat'`, a repricing of 3 million orders in three views took 8.7 to 16.7 s in nine trials. The layouts took 45 to 61 ms in three, with the start of `psql`.

## The layouts against flat joins

Two nodes of 6g with 20,000 customers and 4 million orders, one of them with `JOIN_STRATEGY=flat`, alternated three times after one round of warm-up, on four cores of a busy machine.
Reads are `pgbench` with 20 connections for 2 s, and count the node's CPU time, which other processes disturb less than the rate.

| | Flat | Layouts |
| --- | --- | --- |
| From a repricing of the best seller until three views show it, ms | 10,291; 7,570; 6,470 | 30; 11; 8 |
| Its CPU time, ms | 11,910; 9,420; 9,710 | 60; 30; 10 |
| Order history, which is the same in both, us per read | 18; 13; 14 | 15; 12; 17 |
| Sorted by price | 18; 11; 10 | 24; 15; 25 |
| Sorted by price, the best seller | 10; 9; 9 | 20; 15; 25 |
| `price_drops` | 9; 8; 8 | 45; 37; 51 |
| `cart_total` | 13; 8; 9 | 12; 11; 16 |

So the layouts save ten core-seconds per repricing, and cost up to twice the CPU time per sorted read, and five times per filtered one, whose customer has about 200 orders of which none passes.

## Repricing 100,000 products

| | Statement, s | p99 of pages, ms | Of writes | Of token reads | Writes refused |
| --- | --- | --- | --- | --- | --- |
| One node, 4 million orders, 100,000 operations a second: before | 5.5, 1.9, 2.0 | 54, 133, 15 | 2,376, 305, 297 | 508, 510, 424 | None |
| The same, after | 6.1, 1.3, 1.9 | 21, 11, 13 | 4,981, 138, 350 | 741, 494, 315 | None |
| The three nodes at the standard size, after | 6.8, 4.9, 6.1 | 57, 100, 38 | 1,884, 942, 1,401 | 3,113, 5,014, 4,325 | 0, 28%, 4% |

The first two rows alternated. The sorted view followed 2.4 to 3.6 s later in them, and 17 to 22 s later in the third, whose runs also began just after a restart. A concurrent price change waits for the statement's row locks.

## Buffering a group's rows

`GroupTagOperator` had 207 of the projector's 551 profile samples, and reads of the store on the event loop had 101. Each order read and dirtied the root and a leaf of its group's B+tree, and the
trees of 150,000 groups exceed the cache. Only a group's count decides its tag.

| Option | Verdict |
| --- | --- |
| An append-only log of each group's rows | Needs a compaction that sorts a group of millions of rows. Not built |
| One store key per row | The state tables have no range scan over dirty records, which a crossing of the threshold needs. Not built |
| **A header record with the count and up to 384 bytes of changes** (`BufferedMultiset`) | Chosen. The tree is read once per ten rows or so, and the headers of all groups fit the cache |

Two nodes of 2500m with 2.6 million orders, one of each version, alternated on four cores of a busy machine. Each run made 2,500 writes a second for 20 s.

| | Before | After |
| --- | --- | --- |
| Reads of the projector's store, thousands; the first run is just after the build | 130; 92; 90; 90 | 116; 69; 55; 51 |
| CPU time of the event loops, s | 13.9; 12.5; 11.8; 12.9 | 13.7; 11.4; 11.0; 11.8 |
| CPU time of the node, s | 25.9; 19.9; 17.9; 19.0 | 24.5; 17.7; 16.7; 16.9 |

Our first guess was write amplification, because the node's `write_bytes` grew by 140 MB/s. But 96% of that was counted for the threads that sync the Raft log, and RocksDB's threads wrote 3 MB/s.
We also let a stage continue beyond its dirty limit while its checkpoint is written. Timers in the stages showed no such wait in the steady state, and 0.28 of 9.5 s after a bulk repricing, so we dropped that change without comparing it.

## The standard size again

The script now waits for all views before each scenario, and takes the percentile over all pages, since one page has only about 25 reads after a repricing in a run. Two clusters of three nodes of 10g ran side by side, each on
six cores of an otherwise idle 32-core AMD EPYC, without a restart after their load of 13 million orders. The mix ran at 60,000 operations a second. The first run lasted 6 s after 12 s of warm-up, and the others 17 s.
The loads took seven minutes, which left time for only these runs. The later version also had the scheduling change of the next section.

| Version and run | Reads after a repricing, ms: p50; p99 | The slowest of the sorted view; of the best seller's; of `price_drops`; of the sum | The pool's other reads, p99 | The mix's p99: page; write; token read |
| --- | --- | --- | --- | --- |
| Before (8fb58e90), first | 177; 1,260, and requests failed | 1,260; 1,164; 1,211; 959 | 1,277 | 14.5; 34; 35 |
| Before, second | 16; 257 | 272; 186; 62; 134 | 14.5 | 10.3; 26; 23 |
| After (d5747c8a), first | 29; 609 | 561; 609; 34; 175 | 158 | 18.3; 38; 39 |
| After, second | 15; 50 | 101; 40; 33; 47 | 10.1 | 10.05; 26; 20 |
| After, third | 15; 64 | 62; 47; 49; 54 | 10.8 | 11.7; 31; 26 |

We did not measure this cluster's capacity, so 60,000 may be more or less than half of it. The limits of the mix are 10, 25 and 25 ms.

## Changes that we measured later

A temporary switch disabled one change at a time, in a running node.

| Change | Method | With | Without | Verdict |
| --- | --- | --- | --- | --- |
| Every second backlog slice goes to the stage nearest the latest cut, and among those to the one with the smallest fan-out (d5747c8a) | Token read p99 of the mix during a repricing of 100,000 products, ms. One node of 6g with 1.6 million orders, on four busy cores | 766; 967; 1,212 | 631; 918; 737 | Removed by 80584697 |
| The same | Errors of the mix in those runs, whose SQLSTATE we did not record. Three runs without the exemption from pacing below had none | 0; 465; 595 | 0; 0; 0 | |
| `StateCache` skips each page once | CPU time of the loops for a rebuild of the sorted view, s. One node of 2g with 1.5 million orders | 7.4; 8.0; 8.2 | 10.0; 10.4; 13.6 | Kept |
| No pacing while a view catches up after a stall | Refused writes of about 8,200 in `viewsThatCatchUpAfterALargeTransactionRefuseNoWrite` | 0 | 121 | Kept |
| The same | Write p99 during that repricing, ms. One node of 6g with 4 million orders on four idle cores, at 60,000 operations a second. No write was refused | 43; 36; 25 | 71; 32; 17 | No effect |

In the six runs on idle cores, the statement took 0.7 to 1.5 s, and the sorted view showed it 3.1 to 4.0 s later. Over the 11 s around it, the mix's pages had a p99 of 6.5 to 15 ms and its token reads of 428 to 655 ms.
A first run on cold code, which they exclude, had 868 and 840 ms.

## Checks at bbc02a84

The 23 accepted pages again equalled PostgreSQL at all four points. `RandomViewsIT` passed the seeds 731000 to 731015, `SkewedViewsIT` eight seeds, and `RandomLayoutTest` 500.
In three runs of 12 s on one node with three busy cores, no request failed:

| Schema | Reads after a change, ms: medians; p99 | The other reads' p99 |
| --- | --- | --- |
| Brokerage | 12, 8, 12; 59, 43, 139 | 6.1, 3.7, 2.8 |
| Parcels, whose `arrivals` still takes about 145 ms | 42, 71, 49; 259, 424, 603 | 6.1, 5.5, 4.5 |

## What stands in the way

- **Cold code and a cold cache.** In the first 20 s of traffic after a build or a restart, the price views lag by up to seconds. With timers on a restarted node, the sorted view's stage took 6.3 s to catch up: it ran for 0.7 s, and waited
  4.0 s for its turns on a loop that was busy with clients, 0.6 s for the store and 1.0 s for its input. A longer share for the backlog would delay the pages instead.
- **A bulk repricing is one cut, which every view of products must apply whole.** `order_history` needs 57 ms in its projector and 441 ms in its view, but waited 980 ms for its turns among nine other stages. So token reads of all
  pages wait for 0.4 to 1.3 s. The sorted view ran for 2.1 s in its projector and 2.7 s in its view, because the products of under 32 rows are flat.
- **A flat fan-out costs far more CPU time than its target allows.** At 80584697, one node on four busy cores needed 4.0, 4.9 and 4.7 s for 3 million orders in three flat views, and 14 core-seconds each time.
  Ten repricings in a second took 9.8, 8.7 and 7.9 s, and 25 to 29 core-seconds for the first two, so a burst does cost two fan-outs. For 3 million moved rows, a profile had 3,200 samples in the view's writer, 3,200 in compressing frames and blocks, 1,600 in the join, and 1,100 in reading spilled
  frames back and vacuuming. The writer's third took about 4 s on busy cores. Half a second on six cores is 3 core-seconds for three replicas, so parallel writers alone cannot reach it; the change would have to stay one range operation, as a group entry is.
- **A filtered key of over 8,192 rows is still visited.** Without a fan-out, a read may have to skip any number of its rows. For a filter that compares one spine column with the lookup, a group could ignore that column,
  keep its maximum in the entry, and let the read filter its rows. A group with few passing rows would still be scanned whole.
