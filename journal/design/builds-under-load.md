# Builds under load

## Problem

In [the run with two billion orders](time-table.md#two-billion-orders), both replicas of one view partition fell behind during a rebuild, by 22 s when the traffic ended and 39 s at last. Up to half of all writes were refused.

## The cause

We had guessed that the build took the event loops' time, and planned to pace it by the views' lag. The nodes' samples show something else. These are of one of the two nodes, whose view memory was 6.67 GB:

| Seconds before the stall | View memory in use, GB | Heap held in `view_checkpoints`, of 64 MB | Checkpoints that wait for it | Reads from the files, per second | Lag, s |
| --- | --- | --- | --- | --- | --- |
| 150 | 5.97 | 776 | 3 | 6,000 | 0.3 |
| 100 | 6.30 | 776 | 2 | 5,900 | 0.2 |
| 50 | 6.57 | 776 | 2 | 10,900 | 0.7 |
| 0 | 6.67 | 776 | 2 | 12,800 | 2.0 |
| -20 | 6.67 | 776 | 2 | 6,000 | 22.0 |

1. The checkpoint of a large index exceeds its heap pool, so it runs alone, and the other replicas cannot write their dirty blocks.
2. It ran on a background thread, and these two machines had only 0.3 to 0.4 idle cores. It held the pool for 220 and 200 s, against 95 s on the median machine. Only one machine, with 28% of its time stolen, took longer.
3. A checkpoint keeps its captured blocks until it commits. Those, the dirty blocks and the build's displaced the clean ones, until nothing could be evicted. Then every replica of the node stops.

So it was a priority inversion: requests waited for background work that yields to requests. The build added dirty blocks, and took the idle time in which that work runs.
Both nodes read nearly twice as many blocks as five others that we sampled, so we infer that their partition was the hottest. The samples have no count of unwritten bytes, so step 3 is inferred from the code and the reproduction.

## Options

| Option | What it does | Verdict |
| --- | --- | --- |
| Urgent checkpoints | Once half of a full memory is unwritten, a checkpoint runs on a thread of normal priority. It drops its pauses while another waits for the pool, and releases the pool before its compaction | Kept |
| A share for builds | In a full memory, initial builds keep what they hold or grow to an eighth. Beyond that they evict only their own blocks, and pause alone while nine tenths of theirs are unwritten | Kept |
| Pacing by lag | A build pauses for three ticks in four while a readable replica of its node lags by 250 ms and has frames to apply | Removed |
| Several large checkpoints at once | | Not built. Each needs 1.5 times its index's directory as heap, which the memory plan does not have |

A build that catches up after its scan is not limited, because it must outrun the writes, and needs a warm cache when it becomes readable.

## Measurements

`RATE=25000 bench/rebuild-under-load.sh bin/lockstep DIR --reads-per-write 4 --uniform-keys` rebuilds `order_history` of 5 million orders on one node of 2g and two cores, under 20,000 reads/s and 5,000 writes/s. The node showed the same
signs: waiting checkpoints, a memory that rose to its limit, and then the lag. Temporary switches chose the variants, which alternated: the first and last row in three rounds, and the others in two later ones. **The machine was oversubscribed**, so
the counts are more reliable than the times. A run on an idle machine gave no result, because its script failed.

| Variant | Token read p99, ms | Thousands of reads from the files during the rebuild | History p99, ms | Write p99, ms | Rebuild, s |
| --- | --- | --- | --- | --- | --- |
| Before | 700; 1,065; 268 | 179; 174; 181 | 107; 50; 369 | 40; 53; 31 | 33; 33; 35 |
| Only urgent checkpoints | 86; 34 | 60; 60 | 1,425; 20 | 301; 51 | 39; 23 |
| Only the share for builds | 48; 38 | 32; 29 | 73; 40 | 144; 48 | 39; 36 |
| Only the pacing by lag | 3,981; 1,851 | 154; 121 | 43; 30 | 43; 40 | 30; 27 |
| All three | 49; 34; 58 | 34; 27; 30 | 61; 24; 297 | 75; 43; 274 | 33; 26; 38 |

Each of the two kept changes removes the lag by itself. The pacing comes too late, because by then the memory is full. **The write p99 was worse in two of three pairs**, and in an earlier trial with a quarter of the write connections it
was 2.9 s against 1.1. Urgent checkpoints take CPU time and fsyncs from the requests of a node that has none to spare. We prefer that to stopping all its views. Neither change has run with two billion orders.

## Two more changes from that run

Two nodes of six cores and 6g on an otherwise idle part of a virtual AMD EPYC loaded 5 million orders with `--views-last`. They then ran `verify` twice, while busy loops shared the cores of one node. The variants alternated.

| Change | Without, s | With, s | Verdict |
| --- | --- | --- | --- |
| One build starts six dataflows instead of four: the time of the views | 20.6; 20.7; 21.0 | 16.1; 20.8; 20.2 | Kept, although **this gain is within the noise**. In the large run the fifth dataflow was the longest, and started after 310 of 675 s. The limit of eight for the cluster is unchanged |
| A scan that waits for its node goes to an idle replica of its shards: the second `verify` | 9.1; 7.9; 8.1 | 7.8; 9.1; 8.0 | Removed |

We had inferred that the machines which scanned longest in `verify` led the most shards. That was wrong: the jobs already use all replicas, and in the first two minutes, 57 of the 64 machines read 180 to 195 million rows each. Six read fewer, and the slowest that we sampled did so
at full CPU use, so we infer that those machines were slow. One job scans one shard, and with two shards per machine no job waits that another machine could take. Dividing a shard's scan by key ranges would help, and is not built.

Both removed changes are in the parent of commit 20239997, "Remove the pacing of builds by lag, and the sharing of audit scans".

## On 24 machines

With these changes, [a rebuild of 381 million orders under the full load](time-table.md#release-040-on-24-machines) stalled no view partition: the highest lag was 2.6 s. Its views nearly fitted in memory, so it did not test the memory limit as 2 billion orders would. It took 801 s, and 4% of the writes were refused.

## What remains

- **The stages of one dataflow partition share one event loop.** Stream routing, progress and the deletion of a partition all assume one worker for it.
- **Each referencing table loads its own parent keys.** A cached key is valid because that table's foreign key makes every deletion pass a fence. Sharing needs a proof that some foreign key has existed without a gap since the key was read,
  and a mistake commits an orphan, so we did not change it without time for its checker.
- **A checkpoint frees its captured blocks only when it commits**, and rewrites the whole directory each time.
