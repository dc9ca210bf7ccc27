# The stable cut

## Problem

On 24 machines, unpipelined reads through any node ended at 200,000 to 295,000 a second, and each spent 25 ms in the gateway. The suspect was the token:
a read used its replica's newest cut, so the session's next read waited for another partition to reach it.

`ForwardedReadBenchmark` tests that in the simulator: 24 nodes, 8 partitions of 3 replicas, a round trip of 2.3 ms, and 24 connections that write. It
runs sessions beside readers that reset their token before each read, so the difference is the cost of the token. *Stalls* pause each node for 10% of the
time and every sixth for 45%. *Uneven lag* delays each node's views by a constant of up to 30 ms, which is the spread that the real cluster had.

| Before; mean / p99 in ms | Session | Without a token | Routed, with a shared token |
| --- | --- | --- | --- |
| Quiet | 2.2 / 4 | 2.2 / 4 | 0.3 / 1 |
| Stalls | 3.6 / 19 | 3.3 / 17 | 2.3 / 22 |
| Uneven lag | 3.9 / 18 | 2.2 / 4 | 9.2 / 27 |
| Both | 4.8 / 24 | 3.3 / 18 | 8.9 / 35 |
| Both, and 70 ms more on nodes without a projector | 13.3 / 85 | 3.4 / 20 | 49.0 / 97 |

So the suspicion is right, and the JDBC driver's shared token suffers most: it follows the fastest replica of the cluster, and its local reads do not
hedge. But the token adds only 1.5 ms to a forwarded read at the real cluster's spread, and 10 ms at three times that, because a hedged request finds a
faster replica. Simulated work takes no time, so hedging is free here. The rest of the 25 ms was [the machines' packet rate](forwarded-reads.md#the-packet-rate-and-one-batch-in-flight).

## Options

All were prototypes in the simulator, with seed 1.

| Mean read with a shared token; p50 / p99 of visibility without a token, in ms | Quiet | Stalls | Uneven lag | Both |
| --- | --- | --- | --- | --- |
| The newest cut | 0.3; 14 / 24 | 2.3; 18 / 47 | 9.2; 26 / 46 | 8.9; 30 / 64 |
| The minimum over all nodes, one round trip later, and at most 50 ms behind the median | 0.2; 18 / 27 | 1.0; 32 / 59 | 0.2; 45 / 53 | 1.0; 54 / 83 |
| What this node had applied 15 ms ago | 0.2; 30 / 38 | 1.0; 34 / 60 | 2.1; 42 / 63 | 2.4; 47 / 79 |
| The same, 30 ms ago | 0.2; 44 / 53 | 1.0; 49 / 75 | 0.2; 58 / 77 | 1.1; 61 / 97 |
| The cut that arrived 40 ms ago | 0.2; 51 / 60 | 1.0; 52 / 74 | 0.2; 51 / 60 | 1.0; 52 / 74 |

The first design was the exact minimum. Its prototype read the other nodes' state directly, so the row is its best case. The real one needs a report from
every view node for every cut, aggregation in the relay tree, heartbeats for an idle cluster, and a rule for an outdated value. It must also give up on a
node after some bound, and a cut of that age waits no more than it does. It is only fresher, and only while the cluster is quiet.

## Decision

A cut is stable by its age, which needs no message and has no failure mode. The age is 40 ms. The real cluster's views took 89 ms on the median machine
and 121 on the slowest, where a fixed age would hold back nothing, so a node that took longer adds half of its own lag, up to 50 ms.

Only sessions that span nodes use it. The caches of encoded rows hold a key's newest value, so an older cut reads the most popular keys from their blocks,
and a connection that stays on one node's partitions would pay that for nothing.

The common cut of one node used to wait for a lagging view for 100 to 200 ms, which alone exceeds the visibility limit. It now waits for 50 ms.

## Result

| After; mean / p99 in ms | Session | Routed, with a shared token | Visibility, p50 / p99 |
| --- | --- | --- | --- |
| Quiet | 2.2 / 4 | 0.2 / 0 | 55 / 64 |
| Stalls | 3.3 / 18 | 0.9 / 14 | 56 / 82 |
| Uneven lag | 2.2 / 4 | 0.2 / 0 | 54 / 64 |
| Both | 3.3 / 18 | 1.0 / 14 | 56 / 83 |
| Both, and 70 ms more on nodes without a projector | 7.1 / 46 | 24.3 / 60 | 142 / 181, from 102 / 135 |

The token now costs nothing unless the nodes differ by more than 50 ms. Token reads did not change.

On real processes, twelve nodes of two cores shared a 32-core machine, with four partitions and 40,000 customers. Each step measured 8 s, and the commits
alternated three times. The first run of the old commit timed out, and the first of the new one began, while the host withheld half of the CPU time.

| Order history, p50 / p99 in ms | Before | After |
| --- | --- | --- |
| Routed, 281,000 reads/s | 1.1 / 3; 1.2 / 4, on 14.5 and 15.0 cores | 1.2 / 4; 1.2 / 4; 1.2 / 3, on 15.1, 14.7 and 14.4 cores |
| Unpipelined to any node, 140,000 reads/s | 1.9 / 67; 1.6 / 44 | 10.3 / 295; 1.4 / 36; 1.3 / 12 |
| The same with stalls | 1.6 / 34; 1.8 / 38 | 2.0 / 57; 1.2 / 23; 1.3 / 22 |
| Routed with `--shared-token` and stalls, 197,000 reads/s | 22 / 93; 34 / 209 | 30 / 234; 22 / 118; 21 / 76 |

The last row did not clearly improve. That token also holds the writes of all its connections, several thousand a second, so nearly every read waits
for one of them to become visible. No choice of cut helps there: a busy application needs a token per user.

## An index that lags

Once each index ran on projector nodes of its own, their lags differed: 850 ms against 55 on 24 machines at full load. Pages then took 7.8 s at the median. The cause was inferred, and
`LaggingIndexSimulationTest` reproduces it. The lagging replica no longer counted for the common cut, so a read of a current index raised the token, and the connection's next read of the lagging one
waited for its whole lag.

| Option | Verdict |
| --- | --- |
| Tolerate seconds of lag on the whole node | One fan-out would delay every other page, for all sessions |
| Wait once for a whole pipeline | At a depth of 128 and 850 ms, that is 150 reads/s per connection |
| A mask of dataflow ids modulo 64 | An unrelated index would hold a session back by chance |
| **Each read names the indexes that its session has recently read** | Only those sessions follow the lag. A remote replica can apply it too, since a projector's lag is common to all partitions |

Replicas keep a cut for one second, so a longer lag needed a longer retention. The first version kept it only in ticks with such a read, and failed at 1.5 s: while the sessions waited, none
read, and the cuts expired again. A hot key costs more to read at an old cut, because the read passes all its newer rows. That was not measured.

## An index that is far behind

On 24 machines one index lagged by 6 to 10 s, and 97% of all page reads timed out. An open-loop pipeline in `LaggingIndexSimulationTest` reproduced it, and showed two causes.

1. **From a lag of 2 s**, one wait was enough. It outlasted the session's memory of its indexes, so the next read of another view raised the token, and the session waited again, forever. Waiting no longer ages that memory.
2. **Beyond the 5 s of retention**, every read of the lagging index waited, and the pipeline behind it.

| Option for the second | Verdict |
| --- | --- |
| Retain cuts for the whole lag | Unbounded. A read at an old cut passes all newer rows of its key, and the hottest product gains about 900 reviews a second at full size |
| Count the timeout from the read's arrival | A pipeline of 128 reads would still advance only once in 5 s |
| Refuse if the token's cut is further ahead than the timeout | At a lag of 7 s the gap is 2 s, so each read waits and none is refused |
| Refuse every read of such an index | The lag says nothing about the time to catch up. A lone client gains nothing from the error |
| The controller's backlog decides | It omits fan-outs, and stalls of over 30 s |
| **The replicas decline, and the gateway refuses if the wait would block others** | That is on a connection that has pipelined, or when one page read of the node already waits. A loop repeats a refusal for 250 ms without a message |

A third cause appeared later, when other changes shifted the test's timing. A node kept old cuts only once a read had asked for one, so a new session waited again for each node that it read from, and needed
7 to 9 s to settle at a lag of 3 s. Nodes now keep them whenever a replica lags. The price is up to 6 s of old versions instead of one, also without such sessions; we did not measure that memory.

Sessions follow a lagging index for 6 s and refusals start at 5, so there is no lag at which they neither follow nor fail. Beyond that the other views are current again.
A session that needs a newer cut for its own writes, or under `latest`, still waits while the lag is under 5 s.

| Reads of the current view, in the simulator | Before | After |
| --- | --- | --- |
| A pipeline, with a lag of 3 s | Blocked | p99 under 100 ms, and no error in either view |
| A pipeline in either mode, with a lag of 8 s or a stalled index; a pool of 8 under `latest` | Blocked | p99 under 100 ms. The lagging view gives `55P03` |

## Read-only transactions

These pinned the latest cut, and so waited for everyone's writes: 25 ms at the 95th percentile in `StableCutSimulationTest`, and now under 2 ms. They choose
their cut before they read, and a gateway without replicas has no stable cut, so each forwarded result carries that of its replica. A loop that has forwarded
nothing for 20 ms still takes the latest cut. So does a fully replicated cluster, where that wait is a few milliseconds and an older cut would only make
pools staler.
