# Background storage

## Problem

RocksDB's flushes and compactions and the write-behind threads took about a fifth of all CPU
([tail-latency.md](tail-latency.md)), in bursts that competed with the event loops and the Raft log's fsync. The aim was
under 20 µs per write over all three nodes.

**Result: 31 to 43 µs instead of 39 to 57, and lower peaks of disk traffic. The aim was missed.** Most of the rest is
RocksDB's cost per table row.

## Method

Three nodes of 3500m shared three cores of a busy 32-core machine. "Storage" is the CPU time and the bytes written of the
`background-` and `rocksdb:` threads of all nodes, from `/proc`. The same work varied by about 25% with the machine's
load, and latency varied too much to compare, so **no effect on the write p99 was measured**.

## Where it went

One run per row, in this order: 60,000 customers, then 5,000 writes/s for 150 s.

| Build | Storage CPU per write, µs | Bytes per write | Busiest second, MB/s |
| --- | ---: | ---: | ---: |
| 0.1.0 | 62 | 5,100 | 181 |
| Views in block files | 37 | 3,400 | 78 |
| Also shards in turns, and projector output in blob files | 35 | 3,000 | 85 |

The third run was overloaded and completed only 4,800 writes/s. In the profile of the second, shard write-behind took about
12 µs, RocksDB's own threads 15, views 6 and projector write-behind 3.

## Views: block files instead of RocksDB

A view finds its blocks through an index in memory, and never overwrites one. So RocksDB's memtable, sorting, tombstones
and repeated LZ4 (a quarter of all storage CPU) bought it nothing but smaller files. Now a checkpoint appends to plain
files, 1 MiB and one fsync at a time, while the frame log continues beside it. Compaction copies only when the files
exceed 1.4 times the data, the emptiest first.

RocksDB's blob files were rejected for views without building them: they keep the key, the tombstone and the look-up per
block, and cannot be read from an event loop.

The price is space, since blocks are not compressed: 757 MB with logs against 391 MB without, after the runs above.

## Shards

A microbenchmark wrote the shards' pattern, three keys per write in sorted batches, into one store. CPU µs per write and
node, with the variants of each group running at the same time:

| Variant | Insert | Flush | Compaction | Size, MB | Kept |
| --- | ---: | ---: | ---: | ---: | --- |
| As in 0.1.0; 8 million rows, then 5 million writes | 2.8 | 1.2 | 3.1 | 557 | |
| No compression | 3.0 | 1.1 | 2.9 | 967 | no |
| That, and no concurrent memtable writes | 3.0 | 1.0 | 2.8 | 967 | no |
| Those, 16 KiB blocks and 12 sorted runs | 3.0 | 0.9 | 3.4 | 951 | no |
| The third, with batches of 4,000 writes instead of 20,000 | 4.8 | 1.2 | 2.8 | 967 | no |
| As in 0.1.0; 1.5 million rows, then 3.2 million writes; two runs | 2.8, 2.9 | 1.3, 1.1 | 1.4, 1.4 | 265 | |
| Huge pages for malloc | 2.9, 3.1 | 1.1, 1.2 | 1.1, 1.3 | 265 | no |
| Four memtables of 16 MiB per flush instead of one of 64 | 1.8, 1.8 | 1.4, 1.2 | 1.2, 1.4 | 265 | yes |

So three replicas cost 13 to 21 µs inside RocksDB alone, and reaching the aim would take another store for the one kind
of data that cannot be recomputed. That was not attempted.

Writing all shards more often would flatten the two-second bursts, but costs 70% more per insert. Instead the shards take
turns: each keeps its batch size, and a write covers a sixteenth of them.

## Projectors

Output segments go to blob files, which compaction does not rewrite. Between the second and third runs above, compaction
wrote 214 MB instead of 555.

## Result against 0.1.0

Alternating, each after a fresh load, at 4,000 writes/s. The first pair had 30,000 customers and 120 s, the others 15,000
and 100 s. The newer build also had that day's other changes.

| | 0.1.0 | Newer build |
| --- | --- | --- |
| Storage CPU per write, µs | 57; 42; 39 | 43; 34; 31 |
| Bytes per write | 4,400; 3,500; 3,500 | 3,800; 3,100; 3,200 |
| Busiest second, MB/s | 159; 83; 96 | 76; 64; 68 |
| Busiest second, cores | 1.4; 0.7; 0.8 | 1.3; 0.5; 0.6 |
| Stores and views of one node, MB | 433; 319; 299 | 579; 367; 363 |

The two short runs of the newer build contain almost no RocksDB compaction, so they flatter it; the first pair is the
fair one. Compaction of the shards still takes whole cores for seconds, at niceness 10.

## Restart

The "30 to 36 s" of a restart was at least partly the 30 s after which `cluster start` stopped waiting. With one core per
node, a restart takes 30 to 32 s: about 10 s to start the JVM and read the Raft log, and the rest to replay the view logs and
refill the cache, while the JIT compilers take over 40% of the CPU. That was so with 5 million orders before
[batched replay](bulk-load.md) and with 6.5 million after it. Small replicas now checkpoint after 8 MiB of log instead of 32,
which was not measured. One restart took 56 s, after a run in which one node had spent minutes in full collections.

## Wrong guesses

- Compression looked like the shards' cost, because LZ4 led the profile. That was the views' bytes; table rows cost per key.
- RocksDB's default blob garbage collection relocates the oldest quarter of the files in every compaction. With a large
  retained output it wrote about 200 MB every 10 s. It now starts at 50 files.
