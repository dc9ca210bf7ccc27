# An audit that scales: stored exchanges, shared scans and a paced pass

This supersedes the distribution and the pacing of [the first audit](audit.md). Its digests and its repair are unchanged.

## Problem

On 24 machines of eight cores, `verify` of 315 million orders had not finished after 1,310 s. It used 14 of 192 cores with no client connected,
and logged no error. Four small views took 58 to 214 s. Meanwhile view nodes changed their partition 14 times in 21 minutes. The continuous audit, at a fixed 1.5% of
a core, finished one small view.

## Why it idled

Those machines were gone, so each suspect was measured by itself: in the simulator (24 nodes, 64 shards, 8 view partitions, a round trip of 2.3 ms,
600,000 orders with Zipf products), where tasks take no time and so only waiting shows, and on eight real nodes of four cores (10.2 million orders).

| Suspect | Measurement of the old audit | Verdict |
| --- | --- | --- |
| Round trips: one page of 32 KiB in flight per pair of workers, and the storage check driven from the coordinator | Simulated, all six views took 0.39 to 0.41 s, including their start. Scaled up linearly that is at most 215 s | Our first guess. It cannot explain 1,310 s |
| A replica moves | Simulated, one move made **every view start again from its scans** after it had finished them: 293 query jobs instead of 138, at a new cut. Only the third failure is reported | The largest factor: three attempts, with a move every 90 s |
| The moves themselves | The audit's reads of whole replicas counted as read load, by which the controller moved replicas. Six of the moves came with no client connected | Read from the code. `verify` disturbed itself |
| Skew | Simulated, one of 24 nodes received 9.1% of all exchanged bytes, and each producer stops while any consumer is full | At most 11 workers' worth of progress per view |
| Few threads | One worker per node and view from six nodes on, and one chain of 256-row reads per replica | With two large views left, at most 2 of 8 cores per node for each side |
| A slow machine | Real nodes: suspending one of eight for 10 ms in every 20 raised the time from 7.4 to 7.7 s to 11.1 to 13.3 s, and cut the busy cores from 20 to 12. Its own back-off then saw a late loop and slowed it further | All workers go at the pace of the slowest. Four of the 24 machines lost 30 to 56% of their CPU |
| A node fails | Simulated: 237 query jobs instead of 138, at a new cut | Everything unfinished starts again |

Skew and a machine at half speed together leave about 6 cores per large view, which fits the 14 that were busy, and up to three attempts multiply the time. That
product is an inference: no experiment reproduced all causes at once, or data that exceeds the caches.

## Options

| Option | Verdict |
| --- | --- |
| Keep streaming exchanges, with larger windows and more workers | Not built. It leaves the coupling to the slowest worker, and any fault still repeats everything |
| Audit key ranges of a view, each at a fresh cut | Not built. It needs no long pin, but `seller_dashboard` is not ordered like `orders`, nor the ratings like `reviews`, so every range scans whole tables |
| Multiplicative fingerprints, so that a join sums the orders of each product before the exchange | Not built. It removes skew, but changes the hash on both sides, cannot name rows, and does nothing for faults |
| **Stages of jobs that store their output by key, as in MapReduce** | Built |

Stored outputs give the rest almost for free. A job waits for no other, so it needs no ordered admission across nodes, can run on any node, and can be repeated alone.
Equal fragments of different views are stored once and read several times. The sizes of all partitions are known before the next stage starts, so the rows of
a hot key are divided among several jobs, each with the whole build side. The price is temporary disk space, and a barrier between stages.

**A fragment that scans a table reads nothing else.** Sharing a scan between fragments that also join would deadlock when two of them need two tables in opposite
orders. So `orders` is written once more, locally, before its join with `customers`.

**The work left the event loops.** It runs in the share of background threads, which follows the loops' idle time. On the loops it had counted as load, and
so had throttled the background threads that scanned for it.

**A replica without the cut** is compared with a verified sibling at a later cut. That proves as much as the first comparison does for the sibling, and costs two replica scans.

**The pace counts rows, not time**, so the simulator can test it. A pass with no history doubles its rate 14 times within the target; that alone needs no estimate, but ends at
several times the even rate, so later passes spread the previous one's rows over 70% of the target.

## Measurements

Eight nodes of four cores and 12g on one 32-core virtual AMD EPYC, 10.2 million orders, four view partitions of two replicas, no clients. Three alternating runs, each after a
restart and one earlier `verify`. The times are those of the last view; the command's own start adds 0.9 s.

| | Before | After |
| --- | --- | --- |
| Right after the restart, s | 10.0; 10.3; 10.7 | 7.6; 7.4; 6.8 |
| Warm, s | 7.6; 7.4; 7.7 | 4.7; 4.7; 4.6 |
| CPU, s | 176; 166; 176 | 127; 121; 108 |
| Of that, on event loops | 89; 84; 90 | 16; 15; 15 |
| One node suspended half of the time, s | 12.5; 11.1; 13.3 | 6.5; 6.3; 5.8 |
| The first small view, warm, s | 1.4; 1.1; 1.1 | 3.6; 3.4; 3.5 |

The parts were not measured one by one. A small view now waits behind the scans that it shares. In the simulator, the audit kept its cut through a move, and a crash cost 696 jobs instead of 630.

## The limit

One scan of an order (0.5 µs), six replica rows (0.3 µs each, as in `ViewStorageBenchmark`), and seven probes or group updates with their exchanges (0.25 µs each) are
about 4 µs. For 2 billion orders on 384 cores that is 21 s. We measured 11 to 12.5 µs with two replicas, at 70 to 85% of the cores.

Larger jobs cost little more. One node of 2g with two shards held 8 million orders, 2 million of them of one product, and 2 million products, so its 1.6 GB of views exceeded its caches. Two runs
took 120 and 108 s of CPU, or 15 and 13.5 µs per order with one replica, and the process stayed below the 1.8 GB that it had reached during the load. That machine was busy, so only the CPU time counts.

At 12.5 µs and 70% of 384 cores, 2 billion orders take about 100 s, and about 230 s if clients leave 30% of the cores. The goal of 15 minutes allows 50 µs per order on that share. This is an extrapolation by a factor of 200:
a shard would have 31 million orders instead of 4 million, and the exchanges would cross a real network. **Nothing of that size has run, and nothing on several machines.**
