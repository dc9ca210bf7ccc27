# A shard without objects per row

## Problem

In 0.3.0, the leader, applying entries on three replicas, and RocksDB cost about 68 us and 10 kB per write, against a floor of 12 us.
Rows were decoded into objects, and every recent write, cached row and lock was several more.

**Result at the standard size: 36 us and 2.2 kB instead of 84 us and 10.2 kB. The floor and the aim of 1.2 kB were missed.**

## Design

- One append-only structure, `ChangeBuffer`, holds a transaction's write set, a replica's unwritten entries and a scan's undo images.
  Each prefix is a consistent state, so another thread gets a snapshot without a copy, where the leader used to clone a map for each
  batch of a bulk load. The hash index exists only where it is searched, and the key order is computed only for scans.
- Statements run over packed rows in reused buffers. A transaction takes its locks only if it outlasts one task of the loop.
- Changes stay in memory for up to a minute, or an eighth of the shards' memory, and reach RocksDB as one sorted file. Pinned scans read
  them in place, since a write for each pin would have brought the small files back.

Log entries and stored keys have the same bytes as before.

## Measurements

Three nodes ran on an 8-core virtual machine whose speed varied greatly: one build wrote 24,000 and then 15,800 transactions/s. CPU is from
async-profiler, in us per write over all nodes.

At the standard size, on six cores, with 10,000 writes/s and no page reads; one profile of 125 s each. The newer build, 26594530, also has
other redesigns, which changed the load on the CPU caches and on RocksDB's threads. Those threads serve the projectors too, and a
window of this length misses the large compactions.

| Stage | Before 2350907f | 26594530 |
| --- | ---: | ---: |
| Leader, without reads of the store | 25.0 | 15.0 |
| Reads of the store | 13.8 | 3.5 |
| Scans for key filters | 6.1 | 0 |
| Applying and answering | 7.4 | 4.6 |
| Sorting and writing to the store | 13.4 | 6.4 |
| Flush and compaction | 16.4 | 4.3 |
| Scans of the audit | 2.4 | 2.5 |
| Bytes allocated | 10,176 | 2,158 |

Of the remaining bytes, 900 are the leader's request objects, pages and hash index, 540 the followers' pages, 410 the audit and 220 the sort.

Each change against its parent, alternating, on three cores at a tenth of the size:

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Packed execution and ingestion, which were built together (2350907f) | Saturated writes/s | 13,700; 13,200 | 14,300; 15,800 |
| | Bytes per write | 9,700 | 1,950; 1,670 |
| | Leader without store reads, us | 15.7; 15.1 | 13.9; 12.4 |
| | Writing to the store, us | 10.9; 11.2 | 5.3; 6.2 |
| One key filter and row cache per lane; storing in slices (0274be9e) | Saturated writes/s | 17,200; 23,200; 14,500 | 13,500 with 2,994 errors; 24,000; 15,800 |
| | Leader, us | 14.9 | 14.6 |
| Key prefixes beside the sort, batched hash links, a list for deduplication (7c0729c3) | Sort, us | 4.6 | 2.9 |
| | Hash index, filter and deduplication, us | 4.7 | 3.7 |
| | Whole leader without store reads, us | 17.9; 18.9 | 17.9; 19.0 |

A run before the first change also had errors, 6,182. The cause of neither was recorded.

**Wrong guess: that objects were the leader's cost.** Five sixths of the allocation went, and only a seventh of the time. The profile is flat,
and its largest entries are first accesses to memory: at 64 shards a round has about one transaction per shard, so a shard's state has left
the CPU cache by its next one. Neither attempt to remove such misses measurably changed the total. For the same reason, several
transactions per log entry were not built.

## Other paths

Six cores, 1.95 million orders, alternating; the build before 2350907f against 958a70c6, which has the other redesigns too.

| | Before | After |
| --- | --- | --- |
| Load with foreign keys and no views, orders/s | 300,000; 376,000 | 512,000; 451,000 |
| `COPY` in, us per row | 13.0; 12.1 | 7.8; 6.3 |
| Row by key, us | 255; 269 | 231; 237 |
| 20 rows by key, us | 388; 286 | 251; 208 |
| Building the views, CPU seconds | 147; 123 | 127; 126 |
| `verify`, CPU seconds | 72; 59 | 50; 49 |
| Filtered count, million rows/s | 3.1; 2.5 | 1.5; 2.1 |
| `GROUP BY`, million rows/s | 1.5; 1.7 | 1.0; 0.9 |

**Scans became slower**, mainly because they now run in the background scheduler's slices, and many threads that alternate every 250 us evict
each other's data. Slices now last 5 ms while the loops are almost idle. In one profile each of the same queries, the shards' scans took 25 CPU
seconds before the redesign, 39 with short slices and 31 with long ones; the queries took 27, 39 and 28 s. The rest of the difference is
mostly in RocksDB's iterator, probably because it merges more sorted runs.

The shards' scans are a fifth of `verify`, and most of that is RocksDB's iterator. Bulk load was not measured on 24 cores.

With `kill -9` of a node at 6,000 writes/s, the slowest write took 1.20 and 1.25 s, against 1.16 and 1.11 s before, although a new leader
must now hash its shard's unwritten changes. A commit of a million small rows held the loop for 1,040 ms in 0.3.0, and that transaction
failed. It took 700 ms after the redesign, and 360 ms once its size was computed off the loop and its keys were filtered in batches.

## Compaction

A program ingested the benchmark's pattern into one store; one run each. Larger files are the main lever:

| Writes per file | Compaction, us per write and replica | Bytes written per write |
| --- | ---: | ---: |
| 40,000 | 6.6 | 319 |
| 160,000 | 5.0; 4.6 | 247 |
| 400,000 | 2.1 | 143 |

Policies, over 200 files of 8,000 writes:

| Sorted runs, merge width | Bytes written per write | 20 rows by key, us |
| --- | ---: | ---: |
| 8, 3, by total size, as before | 341 | 50 |
| 12, 3, by total size | 285 | 60 |
| 8, 2, similar sizes | 371 | 58 |
| 8, 4, similar sizes | 309 | 54 |
| **10, 4, similar sizes** | 271 to 279 | 58 |
| 12, 5, similar sizes | 263 | 62 |

Blocks of 8 KiB made a scan 8% cheaper, and were kept. Omitting compression above the last level saved nothing. A compaction costs over half a
microsecond per row, so only replacing RocksDB would approach the floor; that was not attempted.

**A rate limiter was rejected.** A synthetic loop at 80% of a core had a p90 of 0.9 ms alone, and beside a compaction:

| Compaction | Niceness 13 | Niceness 5 |
| --- | --- | --- |
| Unlimited | 1.3; 1.5 ms | 316; 445 ms |
| 4 MB/s, which cost 40 to 60% more CPU | 1.6; 1.7 ms | 2.7; 4.8 ms |

## What ingestion requires

- A table file cannot refer to blob files, so changes with a wide value still go through the memtable.
- RocksDB's file writer evicts its output from the page cache, and the Java binding cannot turn that off. The file is read once instead.
- An ingestion is not stalled when compaction lags. An empty write before it is.
- It links the file and then deletes the old name, so after a crash that name can be a live table. It is deleted before it is opened.
