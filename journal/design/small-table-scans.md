# Scans of small tables

## Problem

A query without a shard key opens a range on each of 64 shards. A page of a whole table by key and a scan of a small table were 30 to 100 times slower than
PostgreSQL's, and ORMs send both. In a profile, RocksDB's iterators took 52 to 62% of the CPU, most of it in the seek, which passes a partitioned filter and
index for every sorted run. For the page, another fifth went into sorting the 1,280 rows that the shards sent.

## Options

| Option | Outcome |
| --- | --- |
| Cache results on the gateway | Not built. A result is valid only at one index of each shard, so it would help idle clusters alone |
| Cache a table's rows, and invalidate them when it changes | Not built. It needs a hook in the write path for each table |
| **Cache what the store holds, below the unwritten changes** | A shard's stored rows change only with its write every 60 s, and each scan merges the later changes anyway. So it needs no hook, and works under writes |
| Ask each shard for two rows, and continue only those that may have more | Not built. By the profile it saves a quarter, and adds a round trip |
| **Cut off a sort with a limit after three times the limit**, not after thousands of rows | Spares most rows their encoding |

`TableEdge` keeps a table whole if it has at most 16 KiB on the shard, and otherwise its first 64 rows in the direction of the scan.

## Result

Three nodes shared three cores of a busy machine, and `pgbench` used 8 connections. The builds alternated three times on one data directory, with 14 s of
warm-up. The machine's speed changed by a factor of two between and within the rounds, so only the large differences count.

| CPU of all nodes per query, ms | Before | With the cache | And the earlier cutoff |
| --- | --- | --- | --- |
| 20 of 10,000 rows by key | 9.5; 6.7; 3.7 | 4.9; 3.0; 1.4 | 2.4; 1.8; 1.4 |
| Filtered count of 750 rows | 5.5; 4.0; 2.9 | 2.1; 1.5; 0.9 | 1.7; 1.1; 1.4 |
| `max` of the primary key | 3.9; 4.2; 2.5 | 1.2; 1.2; 0.7 | 1.3; 0.8; 1.0 |
| 20 of 520,000 rows, from a random key | 6.0; 5.7; 3.7 | 6.7; 6.0; 3.9 | 6.6; 4.1; 5.2 |

A page from the middle of a large table gains nothing from the cache, and on an idle shard loses about 5%, because it opens a snapshot instead of sharing a
pinned one. The rest is 64 requests, each with its own fragment to decode and compile, and no part over a tenth. That is still over ten times PostgreSQL's cost.
One request per node would remove some of it, and only an index that keeps the rows together, as a view's does, removes all.

A later profile of the filtered count found four parts of 7 to 15% each: the round in which every shard confirms its position, the store's snapshots, decoding the fragment, and compiling it.
Removing all four would leave these queries at about ten times PostgreSQL's CPU time, so none was built. An order of magnitude needs a per-table version in each shard's report, with which a gateway could reuse a small table's rows across cuts.

## One request per lane

Those four parts were all per shard, and so were the request, its timers and the rows that the gateway discards. One change removes them together.

| Option | Verdict |
| --- | --- |
| The gateway keeps a small table, and checks a version per shard | Not built. It needs a hook in the write path and its own memory, and gains nothing for a table that changes or is large |
| A batch of the 64 requests, with a page each | Keeps the cursors, the partial results and the 1,280 rows of a page of 20 |
| **One request per shard lane, with one snapshot, one compiled fragment and one result** (`GroupScanService`) | Has no state. With a limit, the last row so far bounds the scan of the next shard, so by arithmetic a page of 20 reads about 100 rows |

The lane stops at the first shard with more than a small page, and skips a shard that is behind or has a committed prepare. Those get their own requests, so a large scan loses one round trip and repeats no work.

The round in which all shards confirm their positions was then 45% of the profile. Under `latest`, the controller's confirmed cut already covers every acknowledged write, which is what the manual promises. We first meant to
drop the round there. But the catalog shows a transaction's DDL before its rows are acknowledged, a row lock passes on before the acknowledgement too, and a commit whose acknowledgement was lost could stay hidden for as long
as its shard made no report. So in 5566f4e4 a client's query skipped the round if its transaction had no write or row lock, and its node had made one for the same catalog version within 100 ms.

**That was wrong, and is removed.** A keyed read returns a commit before its acknowledgement, so a later scan on another connection could miss a row that the application had already seen. `TransferSimulationTest` found that in 3 of 4,000 fresh
seeds, and in none of those that CI runs.

Three nodes had three cores of a 32-core AMD EPYC, beside four other measurements, and the builds alternated. The host withheld CPU time in the last two runs of the new build, and in the last of the old one.

| CPU of all nodes per query, ms | Before | One request per lane, and the change below | Also without the round (removed) | PostgreSQL |
| --- | --- | --- | --- | --- |
| 20 of 10,000 rows by key | 1.9; 3.3; 2.5 | 0.91; 0.97; 1.2 | 0.29; 0.47; 0.44 | 0.08 |
| `max` of the primary key | 1.7; 1.4; 2.0 | 0.52; 0.80; 0.92 | 0.22; 0.35; 0.28 | 0.06 |
| Filtered count of 750 rows | 1.5; 2.6; 2.7 | 0.81; 1.1; 1.8 | 0.48; 0.78; 0.57 | 0.13 |
| Join to five rows on other shards, which uses no common request | 1.4; 1.8; 1.9 | 1.1; 1.8; 1.4 | 0.68; 0.99; 0.74 | 0.09 |

So the scans cost about half, and 6 to 15 times PostgreSQL's time. The round is now their largest part. It sends a Raft heartbeat for each shard, and one confirmation for all shards of a lane would keep it linearizable.

Each shard also looked up the marker of a dropped table, which is a second read of RocksDB. It now does so only if the store's range was empty. On three busy cores, the builds alternated on one data directory with 600,000 orders. Both omitted the round.

| CPU of all nodes per query, us | Always | Only if empty |
| --- | --- | --- |
| The first 20 orders by key | 511; 459; 429 | 208; 188; 148 |
| 20 orders from a random key | 2,941; 3,749; 3,386 | 3,586; 3,050; 3,127 |

The second row is still 64 seeks in several sorted runs, and nothing here changes that.
