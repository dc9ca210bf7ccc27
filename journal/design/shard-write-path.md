# The shard's write path

[packed-shard.md](packed-shard.md) has the later redesign.

## Problem

The cluster can spend about 100 us of CPU per write. Our goal for the shard role, without consensus and sockets, was
25 us per checkout (one update and one insert) over all three replicas. **We reached 38 us.**

## Starting design

- Applying an entry only queues its bytes. Another thread parses, sorts and coalesces a batch and passes it to RocksDB
  in one serialized buffer. Followers need no catalog, because an entry carries its keys.
- The leader reads through a map of unwritten rows and a row cache. Statements run on the event loop until store reads
  exceed half of its time or 256 per request; then they restart on another thread against a snapshot.

These were built together, so their separate gains are unknown.

## Measurements

Three 2 GB nodes on six cores, 20,000 customers and 1 million orders, no views, pgbench checkouts on 256 connections,
async-profiler for 30 s after 25 s of warm-up. The machine was heavily shared (load average 45 to 70 on 32 cores), which
inflates every figure and makes throughput meaningless. Figures are us of CPU per checkout over all nodes.

| Version | Store reads | Memtable | Flush and compaction | Batch building | Event loop | Total |
| --- | --- | --- | --- | --- | --- | --- |
| Start (3 runs) | 15.3-23.4 | 9.3-11.4 | 17.3-22.3 | 4.9-5.9 | 23.2-27.5 | 70-91 |
| + key filters (1 run) | 1.6 | 8.4 | 7.5 | 4.0 | 20.5 | 42 |
| + write after 2 s, not 0.5 s; flush after 60 s, not 10 s (1 run) | 1.4 | 6.9 | 11.3 | 3.8 | 23.5 | 47 |
| + larger first filter layer, batched retry history (2 runs) | 0.4 | 7.8-8.5 | 0-2.0 | 4.6-4.7 | 23.0-24.4 | 38 |

A 30 s window catches a compaction or misses it, so that column is noise between the lower rows, and the last row
understates it. The store benchmark below suggests about 9 us over three replicas at full rate.

- **Wrong guess: RocksDB's Bloom filters make an absent key cheap.** We expected 1 to 2 us and measured 15 or more, spread
  over the filter partitions of every file. A filter on the leader's heap over all keys of the table removed it.
- **No measurable gain:** batching the updates of the retry history. The event loop's profile is flat; no method
  exceeds 1.3 us of its own.

## Bulk load

`COPY` of 1 million orders in random order on cold JVMs, us per row in the shard role:

| Version | Store reads | Total |
| --- | --- | --- |
| Start (3 runs) | 5.2-7.8 | 16.9-19.0 |
| + key filters (2 runs) | 3.4 | 14.9-15.1 |
| + cache of existing parent rows (2 runs) | 0.4-0.5 | 10.9-11.2 |

## Compaction

A single-threaded program wrote sorted batches of 20,000 checkouts to one store; one run each, background us per
checkout and replica. The first column flushes only full memtables (10 million checkouts). The second flushes after
every batch on top of 6 million, as periodic checkpoints do.

| Options | Full memtables | Small flushes |
| --- | --- | --- |
| Leveled, compaction at 4 files | 3.6 | 15.5 |
| Leveled at 8 | 3.0 | 11.1 |
| Leveled at 8, 32 MB base level | | 10.8 |
| **Universal at 8** | 3.0 | 7.4 |
| Universal at 6 | | 5.5 |
| Universal at 8, compressing only the last level | 2.8 | |
| Universal at 8, 16 KiB blocks | 2.7 | |
| Leveled, 128 MB memtable instead of 34 MB | 1.9, but insertion rose from 2.4 to 4.0 | |

The first column led us to keep leveled compaction, wrongly: at the standard size it took 23% of the cluster's CPU,
and real flushes are small. We chose universal compaction; single runs do not separate its two triggers. Its price is
disk space: up to 2.5 times the live data, plus a copy during a full compaction.

We did not lower the priority of compaction threads. They hold mutexes that event loops also take, and would be starved
on saturated cores.

## At the standard size

One 60 s profile on a quiet six-core machine, with views, at 75,000 reads/s and 5,600 writes/s of the whole mix. Shares
of the cluster's CPU: shard code 6%, store reads 3%, memtables 2%, flush and compaction 16%. The last three include the
view and projector stores. Compaction is still the largest cost of a write.

## A failed optimisation

We set RocksDB's per-batch memtable insert hint without measuring it. Under concurrent writers it lost puts that
followed a range deletion in the same batch, which a single-threaded test did not show. It is now used only for batches
without range deletions.
