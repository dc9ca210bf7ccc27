# A dataflow on one pair of projectors

**This design has been removed**; [the next entry](projector-moves.md) says why. 6d2cffe2 has its last version, and the schedule that is named below.

## Problem

With [redundant streams](redundant-streams.md), a cut still crossed two exchanges among eight pairs of machines, and waited for the slowest pair each time. On 24 shared machines, the first stage
ended 2 to 4 ms after the cut's arrival, the second after 55 and the third after 85 to 100. One pair whose machines were both slow decided those times. The exchanges were also half of all frames
between nodes, on machines whose packet rate was the limit. Yet the operators of all six Nestmarket views use only 2.2 cores per replica at the full load.

## Options

| Option | Verdict |
| --- | --- |
| One partition | It has no exchange, but builds are serial and one event loop cannot carry `order_history` |
| All dataflows on one pair | Its machines would need about five more cores each |
| Every partition reads all shards and filters | No exchange, but 16 machines receive 50 MB/s of entries each |
| Fewer partitions, changed with the load | Each change is a rebuild, during the overload that calls for it |
| **Many partitions, whose placement changes with the load** | Built |

## Design

The layout still has one replica set for each partition. A dataflow's `ProjectorSpan` maps its partitions to one, two, four or all of those sets. On one set, a consumer follows the producer on its own node, so each machine
is an independent chain, and only the views take the faster copy. Changing a span copies state as any other move does, and needs no rebuild. An explicit `projector_partitions` always uses all sets.

Three sets in eight are *homes*. Each home receives every log entry, so more of them cost traffic, and fewer overload their machines. Dataflows of one home run equal partitions on the same worker, which receives those shards once.

| Event | Span |
| --- | --- |
| A build has reported a million rows | All sets. The projectors are simply replaced: replicas emit identical frames, so the views continue within the initial cut |
| Writes wait for a dataflow whose operators use over 15% of the workers' time | All sets, for every dataflow with over 5% |
| Operators use over half of the workers' time | All sets, since a saturated set does not show its demand |
| They use over 15%, and the best replica lags or its loop uses over 40% of a core | Twice the sets |
| The load has fitted fewer sets for a minute, which doubles with each overload | Those sets, one partition at a time, once the start cut has expired. Before that, a new replica would repeat the build |
| Both machines of a set have stalled for 20 s | One is replaced |

## Results

**24 machines of eight cores, 253 million orders.** The same machines ran both placements, one after the other and once each, so other changes and the hosts' noise are included. This was the first version, with three workers per node and four homes. Times are in ms.

| | Half load, all pairs | One pair | Full load, all pairs | One pair |
| --- | --- | --- | --- | --- |
| From the cut's arrival to the views, median node | 101 | 30 | 133 | 56 |
| Token read p50; p99 | 155; 532 | 66; 489 | 226; 651 | 170; 590 |
| Order history p50; p99 | 15; 285 | 13; **1,122** | 27; 2,114 | **7,832; 10,748** |
| Peer frames/s | 183,000 | 149,000 | 168,000 | 123,000 |

With the first corrections below, 24 quieter machines and 53 million orders, the full load had a token read p50 of 47 ms and a page p50 of 10. The views had a cut after 33 ms, still the longest stage.

**Twelve local nodes of two cores**, with a round trip of 2.3 ms and 8,400 writes/s (`bench/schedules/projector-spans.toml`). Each node stalls for 10% of the time, and two for 45%. The steps alternated within one run.
The load had spread three dataflows, and they had only partly contracted, so the automatic rows understate the difference.

| Placement | Replicas | Median node's `output_2`; `apply` | Token read p50 / p99 |
| --- | --- | --- | --- |
| All pairs | 2 | 4.3, 4.0, 4.2; 5.8, 5.6, 5.5 | 15.4 / 45, 14.7 / 42, 14.5 / 39 |
| Automatic | 2 | 3.6, 2.6, 2.9; 5.7, 5.0, 4.9 | 14.1 / 40, 13.6 / 39, 15.0 / **100** |
| All pairs | 1 | 8.2; 10.7 | 19.3 / 58 |
| Automatic | 1 | 4.5; 8.8 | 15.0 / 47 |

So each of the two helps by itself, and together they are best, though here by only a millisecond: no pair had two slow machines. We keep both. The 100 ms came from a needless move, see below.
Killing the node with the most projector state refused no request: only its own 72 connections failed, and the token read p50 stayed at 12 ms. Its p99 rose from 20 to 41 ms for the 2 s of the crash.

## What failed

- **The operators' share of the time did not show the overload.** At the full load, the loops of two homes used 57 to 73% of a core and waited for one during another quarter, so the operators could never reach half.
  One dataflow lagged by up to 850 ms while the others did not. Each pipelined connection then waited that long again and again, because the fresh views kept raising its token. Spans now also grow with lag and with the loop's CPU time,
  nodes of eight loops have four workers, and a session prefers the cut of its slowest view.
- **Each move delayed pages by 1 to 3 s for ten seconds.** The old replicas left when the new ones were within 200 cuts, and those had cold caches. They now leave at 2 cuts, and caches are [preloaded](projector-read-ahead.md).
- **Holding a shard's entries until the next cut.** Entry streams became 87,000 of the 149,000 frames, and no entry is used before its cut. But the position had then been reported before the entry left,
  so the death of a shard stopped every view. `AtomicCommitSimulationTest` showed that at once. Entries may wait only as long as their report does.
- **Replacing any pair that was marked slow.** A home can be slow from its own load, and a mark outlasts its cause. One run moved a replica twice for nothing. Only stalls of the machine count now.

- **Doubling was too slow for a bulk load**, which fell from 790,000 to 424,000 rows/s on 24 machines. Each doubling took 30 s, and the throttled load hid the demand of all dataflows but the slowest. Throttled writes now spread all of them at once.
  That may not be the whole cause: a later load of 253 million orders was no faster after an operator had spread everything, when cuts had also become twice as frequent.
- **Four dataflows contracted together**, and their copies raised the page p99 to 300 to 600 ms for 40 s. They now move one partition at a time.
- **55% of a core was still too high.** Loops at 45% waited for a core during another 35 to 43% of the time. The threshold is now 40%; measuring that wait itself would be better.
- **Keeping a single partition off the controller's voters.** On five nodes, its pair was then the two nodes whose loss the cluster otherwise survives, and `DelayedShardIT` stopped. Larger clusters still avoid the voters. There, losing both nodes of a
  pair stops its views until a rebuild, which starts after 15 s and needs a leader for every shard.

## What remains

The three corrections before the last have not run on separate machines. A [later full-size run](time-table.md) without them, on slower machines, showed that **moves under load are the weak part of this design**:

- Most of its refused writes, 3.8% of all, fell into the times when dataflows were spreading. A new replica competes with the overload that it should end.
- `product_page` contracted during a minute without writes. When the load had returned and one node of its pair was killed, the other was 6 to 10 s behind, and page reads stopped for 30 s. So losing a projector is free only
  while its sibling keeps up alone. A contraction should be judged by the peak load of the last hour, not of the last minute, and a set should count as overloaded when either replica lags.
- Stages of moving partitions lost their exchange input ("no longer has the cut") and had to copy again, some repeatedly. We suspect that the retained cut, which ignores a replica while one of its stages is copying, passes the checkpoints of its other stages.
