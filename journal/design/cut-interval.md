# The interval between cuts

## Problem

Every cut costs a Raft commit, a message to every node and a step of every dataflow. Every read of a fresh write, and
every second write of a session, waits for a cut. The interval trades the first against the second.

## Fixed intervals

Three nodes on six virtual cores (AMD EPYC) of one machine, 20,000 customers, `lockstep bench run --rate 40000`: 37,500
reads/s and 2,800 writes/s. `cut_interval_ms` was changed online; three rounds of 10 s each, in this order.

| Interval | Cores used | Token read p50, ms | Token read p99, ms |
| --- | --- | --- | --- |
| 1 ms | 3.70, 3.48, 3.86 | 8.3, 4.9, 2.9 | 30, 16, 27 |
| 2 ms | 3.51, 3.45, 3.52 | 5.7, 4.0, 3.4 | 22, 13, 14 |
| 5 ms | 3.39, 3.46, 3.40 | 7.2, 5.4, 5.4 | 28, 22, 17 |
| 10 ms | 3.36, 3.36, 3.38 | 11.2, 8.5, 9.0 | 27, 18, 30 |
| 20 ms | 3.34, 3.16, 3.54 | 17.7, 16.0, 16.5 | 36, 32, 38 |

From 1 ms to 5 ms saves about 0.26 cores, or 7%; longer intervals save little more and exceed the 25 ms limit. We had
expected a much larger saving. At this moderate load 2 ms is as good a choice as 5 ms; 5 ms is the default because the
goal is throughput per core. The comparison was not repeated near saturation.

## The rule

1. **0.5 ms for each entry in the previous cut.** One connection that writes in a loop has one entry per cut and waits
   almost nothing. Above 2,000 independent writes/s, a longer interval collects more entries, so it rises to its maximum.
   The rule needs no timer or state, so shard leaders compute it too and report three times per interval,
   or in every round while the interval is at most 3 ms.
2. **The maximum is 0.25 ms per node, between 5 and 25 ms**, because projector partitions exchange frames all-to-all.
3. **While all views lag, the interval is an eighth of the lag, up to 100 ms.** On 323 two-core machines at 150,000
   writes/s the projectors were overloaded. With 25 ms, the median token read took 22 s between seconds 35 and 55 of the
   run; with 75 ms it took 9 s between seconds 25 and 35 (one run each, so only an indication). The lag is the median
   replica's, of the dataflow that lags least, so one slow machine or one flat fan-out does not delay other views. The
   gain of this rule alone was not measured.
