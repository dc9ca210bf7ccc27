# Replication rounds, shard lanes and the cost of a write

## Problem

At 18,000 writes/s, leaders, followers and the controller each waited for a timer of their own. A write waited up to 3 ms
twice; its cut waited up to 5 ms and then twice more. Below 3,000 writes/s nothing waited, and the cluster made more than
one fsync per write. An fsync with its thread hand-offs costs 300 to 400 us of CPU here, whatever it carries.

All measurements are from three nodes with one core and one event loop each, on a virtual machine with a load average of 35
to 85. The loops waited for their core a quarter of the time, so counts are reliable, CPU times are inflated, and latencies
are only indications.

## Aligned rounds

Peers now follow one logical clock (`GroupCommitScheduler`). Each sends its proposals, waits briefly for those of its peers, and
syncs once. The controller makes its cut at the start of a round, so the cut needs no fsync of its own. In simulation a
node syncs once per round, and no entry takes more than 1.5 rounds (`ReplicationRoundTest`).

The benchmark's writes at 13,000/s, without views or reads, on 20,000 customers with ZGC; alternating runs of 9 s:

| Build | Fsyncs/s | Peer frames/s | CPU per write, us | Median, ms |
| --- | --- | --- | --- | --- |
| 0.1.0 | 927; 1,071; 1,030 | 5,772; 8,284; 7,263 | 203; 203; 198 | 142; 18; 68 |
| **Rounds of 5 ms** | 632; 652; 659 | 7,123; 7,645; 8,018 | 183; 185; 183 | 15; 14; 11 |
| The same, with commits batched at the gateway | 634; 655; 654 | 3,402; 3,868; 3,121 | 188; 181; 184 | 15; 11; 20 |
| Rounds of 3 ms, batched (two runs) | 980; 843 | 4,948; 4,243 | 227; 191 | 11; 38 |

The newer builds also had a faster record codec. Profiles attribute about 5 us of the gain to it and 5 us to the fsyncs.

**Wrong guess: batching commits at the gateway.** Responses announced the next round, and the gateway held its commits until
1.2 ms before it. We expected 15 to 20 us from fewer socket writes and warm caches. Profiles showed 3 us in the sockets and
nothing in execution, and a late batch costs a whole round. Commit bf20bcd has it and 3bcbf58 removes it. It was not
measured with several loops per node, where it would save more frames.

On six cores with the full mix, rounds of 3 ms had the better p99, and they are now the maximum ([tail latency](tail-latency.md)).

## Pacing by utilization

A threshold on the entry rate cannot be low, because it would slow down a few connections in a closed loop on an idle node.
So the interval also follows the CPU time of the event loop (`RoundIntervals`). Switched in a running cluster, three runs each:

| | By rate only | Also by utilization |
| --- | --- | --- |
| Standard mix at 35,000 operations/s, cores | 2.59; 2.42; 2.50 | 2.29; 2.18; 2.30 |
| The same, median write in ms | 5.3; 2.5; 3.8 | 3.0; 3.4; 4.5 |
| 32 connections insert under one key each, per second | 8,676; 6,937; 8,799 | 9,189; 9,562; 8,586 |
| 256 unpipelined connections, 13 reads per write | 25,004; 13,739; 17,895 | 26,374; 19,589; 17,728 |

## A cheaper fsync

A script wrote and synced 16 KiB 800 times; CPU in us per call, two runs. Zeros 256 KiB ahead, as the log writes them: 263
and 225. A whole preallocated segment: 271 and 232. `O_DIRECT`: 208 and 180; with `O_DSYNC`: 207 and 171. The best would save
2 us per write at 18,000 writes/s and needs aligned frames, so we kept the format.

## Stalls of the loop

Stack samples found two. Each write-behind moved the rows of all shards to the row cache at once (10 to 40 ms); each proposal
now moves a few. Each eviction from the entry cache shifted whole lists through the collector's barriers (up to 110 ms); the
cache is now a ring buffer. Their effect on the p99 was not measured separately.

## Shard lanes

One loop ran all shards. Sharing one log among several loops would put two thread hand-offs into every append, so each lane
is a whole copy: loop, log and state store. A fixed number of lanes would multiply the fsyncs of small nodes, and a
cluster-wide number could never follow larger machines. So each data directory chooses once, and peers read the count from
the metadata. With two lanes, a load and a run cost their loops 6.7 and 6.8 s of CPU. We did not measure the throughput of
a large node here.

## What remains

CPU per write over all three nodes, from two profiles of the bold row. The roofline is 100 us including the views.

| Stage | us |
| --- | --- |
| Gateway and protocol | 29 to 33 |
| Socket write to the client | 18 to 21 |
| Peer sockets and all socket reads | 16 to 17 |
| Record codec | 9 to 10 |
| Execution on the leader | 25 to 28 |
| Raft, applying and responding | 22 to 24 |
| Fsyncs | 20 to 21 |
| Write-behind and compaction | 16 to 18 |
| Collector, in a 1.1 GB heap | 13 to 21 |
| Polling, wake-ups and the rest | 23 to 24 |

No method of the shard or of Raft exceeds 2.5 us. The samples fall on the first access to objects that the previous round
has pushed out of the CPU cache, since each of 64 groups carries about one entry per round. Reference checks and
deduplication records cost about 0.5 and 3 us, and store reads 2 us at this size.
