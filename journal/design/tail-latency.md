# Tail latency, and where the CPU goes

## Problem

The [baseline](baseline.md) saturated at 3.8 times PostgreSQL but held the limits at only 1.9 times. A write crosses about
seven threads before its acknowledgement, and a token read nine more, so a stall on any of three nodes reaches the p99.

All runs below are at the standard size on 8-core virtual machines, with three nodes on six cores. The machines differ
from each other, so figures from different machines are only indications.

## The collector

G1 paused each node for 20 to 40 ms about once a second, with its young generation already at its minimum.

| Collector, one machine and one run each | Saturated reads/s | Collector's share of CPU |
| --- | ---: | ---: |
| G1 | 117,000 | |
| G1 with a pre-touched heap | 116,000 | 4.9% |
| G1, promoting after one collection (a later build, as are the next) | 122,000 | 5.0% |
| Shenandoah | 113,000 | 12.0% |
| Generational Shenandoah | 127,000 | 6.7% |
| ZGC | 159,000 | 2.1% |
| ZGC with huge pages for shared memory | 161,000 | 2.1% |

We took that as a throughput gain for ZGC, which was wrong: it was mostly the machines. Alternating on one machine:

| Run | Saturated reads/s | Page p99 at 45,000 operations/s, ms | Write p99, ms |
| --- | ---: | ---: | ---: |
| G1 | 97,000 | 36 | 158 |
| ZGC | 102,000 | 8.8 | 32 |
| G1 | 124,000 | 20 | 100 |
| ZGC | 50,000 | 19 | 92 |
| G1 | 76,000 | 19 | 102 |
| ZGC | 64,000 | 30 | 385 |

ZGC was chosen, before these runs, because G1's pauses alone exceed the limits. It gave the best tail here and also the
worst, so the choice needs a steadier machine. **It failed in small heaps.** While loading data several times its memory, a 1600m node spent
40% of its CPU collecting, stalled on allocation until it lost its leaderships, and one exited with OutOfMemoryError.
Heaps below 4 GB therefore keep G1.

## Scheduling

Spikes remained every two seconds. Sampling `schedstat` showed the event loops runnable but waiting for a quarter to a half
of the time, while write-behind, checkpoint and compaction threads ran. Write latency in ms, p50 / p99, at 85,000
operations/s, one 16 s run per cell, in this order:

| Setting | G1 | Gen. Shenandoah | Shenandoah | ZGC | ZGC |
| --- | --- | --- | --- | --- | --- |
| None | 14.7 / 141 | 14.1 / 74 | 50.9 / 252 | 6.5 / 135 | 5.5 / 31 |
| Loops pinned | 11.7 / 93 | 8.3 / 72 | 21.1 / 127 | 4.9 / 56 | 5.9 / 52 |
| Short slices for loops and fsync threads | 8.1 / 46 | 11.7 / 77 | 13.1 / 80 | 6.1 / 82 | 6.4 / 60 |
| Short slices, background threads at niceness 10 | 16.1 / 76 | 9.6 / 52 | 16.4 / 89 | 8.5 / 58 | 5.9 / 45 |
| All three | 10.1 / 67 | 5.9 / 46 | 9.8 / 78 | 3.8 / 26 | 3.5 / 33 |
| None again | 15.2 / 60 | 9.7 / 67 | 10.1 / 67 | 14.5 / 70 | 6.9 / 61 |

The two "none" rows show how large the noise is, and no single change stands out of it. All three together gave a lower
median than both "none" runs on every machine. Slices and niceness are on by default, and pinning is `--pin-cpus`. The
collector and the checkpoint writers got niceness 5 instead of 10, which was not measured separately.

**Lowering the compiler's priority was a mistake.** A saturated node was still compiling after 100 s. On three machines, 50 s
after a restart, niceness 0 served 57,800, 80,600 and 150,500 reads/s, against 52,500, 67,300 and 115,300 at niceness 5. It
now keeps its priority. The figures below and in the manual were taken before that change.

Writing shard state every 200 ms instead of every 2 s should flatten the remaining bursts. The one attempt to measure it
was void, so it is not in the code.

## Result against the baseline

Alternating on one machine, each run 50 s after a restart. The newer build's data had taken more writes.

| | Baseline | With these changes |
| --- | --- | --- |
| Reads/s within the limits | 15,400; 22,500; 25,700 | 37,500; 32,500; 17,500 |
| Reads/s saturated | 76,300; 74,300; 85,200 | 77,500; 67,200; 58,100 |

**This comparison shows no reliable gain, and a lower saturated rate.** The same machine had reached 124,000 with the newer
build before any restart. The compiler's niceness explains about 10% there; the cause of the rest is unknown.
The baseline was not run on the steadier machine of [the manual's figures](../../docs/performance.md).

## CPU by stage

One 10 s profile at 140,000 reads/s and 10,400 writes/s, which is 43 µs per read with everything counted. Samples are
attributed to the innermost role. The roofline is 11.4 µs: 1.3 for the socket, 2.6 for the page, 7.5 for its share of a write.

| Stage | Share | µs per read |
| --- | ---: | ---: |
| Page: finding the chunk and walking the spine | 7% | 3.1 |
| Page: lookups | 11% | 4.7 |
| Page: encoding | 12% | 5.0 |
| Sockets, for clients and peers | 9% | 3.8 |
| Protocol and gateway | 6% | 2.6 |
| Shards, with their client | 11% | 4.8 |
| Raft and the log | 4% | 1.8 |
| Projectors | 4% | 1.6 |
| Applying changes to views | 11% | 4.6 |
| Compaction | 10% | 4.4 |
| Compiler and collector | 5% | 2.2 |
| Other | 10% | 4.4 |

The largest gaps at that time:

1. **Pages take 12.8 µs against 2.6.** Dependent cache misses cost over 300 ns on these machines. Lookup rows are not
   pre-encoded ([view-layout.md](view-layout.md)).
2. **Compaction** wrote up to 260 MB/s. View checkpoints rewrite whole chunks into RocksDB, which rewrites them again.
3. **Writes stop near 13,000/s** whether there are 4 or 13 reads for each, with 768 connections. The loop that holds the
   shards, Raft and the projector was the busiest, at 80 to 89%.

## Closing those gaps

[View hot paths](view-hot-paths.md), [background storage](background-storage.md), [replication rounds](write-rounds.md),
[client scheduling](overload.md) and [huge pages](collector.md) have entries of their own. Two smaller changes:

- The record codec composes one method handle per record. Profiles put the gain at about 5 µs per write; a microbenchmark
  gave 134, 247 and 212 ns per record before, and 155, 164 and 85 after.
- Waiting writers held the grown output buffers, so readers kept growing new ones: 16% of all allocation and 3% of the CPU.
  One buffer now passes between the connections of a loop.

### Why a loop stalls

A temporary probe logged every task over 3 ms, with its CPU time and stack. Half of the stalled time was off the CPU. The
kernel ticks every 4 ms, and a thread that gets a busy core keeps it until the next tick, **whatever slice it asks for**;
niceness only makes that rarer. Niceness also counts only within one session, so an unpinned thread of one node took half
a core from another node's loop. `--pin-cpus` now confines all threads. The idle policy would remove these stalls, but a
process cannot leave it without privileges, and a busy loop would starve its own checkpoints.

Settings changed every 4 s within one run on a shared machine. Cells are the median window's p99 in ms.

| At 75,000 reads/s, an early build | Page | Write |
| --- | ---: | ---: |
| Other threads on all six cores, niceness 5 | 25 | 49 |
| Confined, niceness 5 | 22 | 59 |
| Confined, niceness 12 | 16 | 44 |
| Confined, niceness 19 | 16 | 39 |
| Confined, niceness 12, loops not pinned | 41 | 189 |

| At 150,000 reads/s, a late build | Page | Write | Token read |
| --- | ---: | ---: | ---: |
| Rounds of 5 ms, niceness 5, client slices up to 1 ms | 10.8 | 37 | 30 |
| Rounds of 3 ms | 8.9 | 25 | 25 |
| Rounds of 3 ms, slices up to 0.3 ms | 8.1 | 18 | 18 |
| Rounds of 3 ms, niceness 12 | 6.4 | 18 | 20 |
| Rounds of 3 ms, niceness 8, other threads off the shards' core | 7.5 | 20 | 24 |

At 197,000 reads/s, short slices left reads queueing (29 against 12 ms), and niceness 12 stretched a young collection to
9.6 s. We chose 3 ms rounds, 1 ms slices, and niceness 8 for the collector and 10 for the rest.

Moving the projector to the view writer's loop, to balance two loops, gained nothing: 259,000, 230,000 and 68,000 reads/s
against 230,000, 248,000 and 223,000. We did not find the cause of the last of those three.

### What remains

One profile at saturation. The roofline would be 11 µs per read; the steadier machine needs about 25.

| Stage | Share of CPU |
| --- | ---: |
| Views: reading pages and applying changes; over a quarter of it waits for memory | 36% |
| Sockets and polling, including waking the client on another core | 18% |
| Shards, with their client and write-behind | 11% |
| Compaction, flushes and view checkpoints | 8% |
| Protocol and gateway | 7% |
| Raft and the log | 6% |
| Projectors | 4% |
| Collector and compiler | 2% |
| Other | 8% |

## The third round

[Warm-up](warm-up.md) has an entry of its own. The stall probe and per-second latencies suggested two more causes. Neither
fix was compared by itself in alternating runs.

- **Page faults.** The view writer stalled for about 10 ms once a second, at its first access to a huge page of a new slab.
  Another thread now accesses spare slabs in advance. The probe counted 196 such stalls in 60 s before, and 6 in 40 s
  afterwards on a steadier machine.
- **Projector checkpoints** stopped a stage while its dirty entries were encoded. An entry is now encoded at its first access
  or in a paced slice. The worst 2 s window's token read p99 was 74 ms in one run before, and 32 ms in one run after that
  also had niceness 15 and rounds of 2 ms.

Changing one setting at a time gave only noise, so seven changed together, every second, through all combinations in random
order. Cells are trimmed means over 128 windows at 191,000 reads/s, or 32 saturated ones, of one run on an otherwise idle
machine. Reads queued in the client for much of the open loop, so it says nothing about their latency.

| Change | Write p99, ms | Token read p99, ms | Saturated reads/s | Chosen |
| --- | --- | --- | ---: | --- |
| Storage threads from niceness 10 to 15 | 28.9 to 22.5 | 33.4 to 25.0 | +7.7% | 13 |
| The collector from niceness 8 to 12 | 26.0 to 24.9 | 28.7 to 28.2 | | no |
| A queue of their own for short requests | 27.5 to 23.7 | 26.9 to 30.6 | -1.8% | yes |
| Task rounds before clients end after 300 us | 26.5 to 24.5 | 25.3 to 33.9 | +4.0% | 1 ms |
| Client slices from 1 to 0.5 ms | 27.0 to 24.2 | 30.8 to 26.4 | -5.2% | no |
| Replication rounds from 3 to 2 ms | 24.9 to 26.1 | 27.3 to 29.8 | -2.4% | no |
| Cuts from 5 to 3 ms | 25.5 to 25.6 | 30.6 to 26.9 | -1.2% | up to three nodes |

Niceness 13 and 1 ms are compromises that were not in the sweep. Part of the gain from niceness is only deferred work, and
at 15 a storage thread would get less than it needs at saturation. The short queue's effect on token reads is unclear: at
saturation it lowered their p99 from 32.8 to 26.5 ms.

**Wrong guesses.**

- The 300 us bound was meant to lower latency, and raised that of token reads.
- Promoting objects after one young collection seemed to save a third of ZGC's CPU, in a run that also lowered its tolerance
  of allocation spikes. By itself it gave 8.9, 9.8 and 10.8 s against 8.9, 10.1 and 11.3: next to nothing. It is on, and
  the tolerance is unchanged, because collections already start with the heap three quarters full.
- A thread that woke every millisecond on each core, to make the kernel reschedule between ticks, gained nothing.

The CPU time of a read and of a write did not fall. In a profile, pages take 25%, socket writes 12% and applying changes
11%. Fetching the directories and chunks of pipelined reads together could save about 2% and would cost 1.6% to decode
them twice, so we did not build it.

**Result: the capacity shows no gain.** Its median is 156,000 reads/s, against 155,000 for 0.2.0 on another machine of the
same kind; the two versions did not alternate. The limits held at 80, 88 and 64% of saturation, against 56, 80 and 64%.
PostgreSQL's median rose from 22,800 to 26,100, so the ratio fell from 6.8 to 6.0.
