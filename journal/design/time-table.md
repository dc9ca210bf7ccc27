# Where the time goes

The main job is 2 million reads/s and 150,000 writes/s on 24 machines of eight cores. This entry has its table for d454a023, a smaller one
for the changes since, and what stands in the way. [Measuring a cluster](../../docs/measuring.md) describes the command that prints such tables.

## d454a023 at full size

24 all-role machines of eight cores and 32 GB, 8 view and 8 projector partitions, 253 million orders of 3.75 million products, and 32 generators of four cores.
The round trip was 2.3 ms and an fsync 0.2 ms. The hosts stole 10 to 13% of the median machine's CPU time, and 30 to 56% of the worst four. One run; p50 / p99 in ms.

| Share of the load | History | Write | Token read | Timeouts | Node cores |
| --- | --- | --- | --- | --- | --- |
| *Least; limit* | *5; 40* | *5; 55* | *10; 55* | | *16 at 100%* |
| 25% | 9 / 80 | 24 / 185 | 96 / 327 | 0 | 48 |
| 50% | 12 / 99 | 35 / 252 | 98 / 279 | 0 | 60 |
| 75% | 16 / 127 | 49 / 1,974 | 131 / 290 | 43,901 | 72 |
| 100% | 24 / 3,195 | 114 / 9,535 | 203 / 407 | 127,054 | 85 |

The least counts round trips: one and half a read batch for a page, two for a write, and three and half a cut interval for a token read.

| Mean stage, ms: median; 90%; slowest machine | 25% | 100% |
| --- | --- | --- |
| Replication | 12; 28; 58 | 36; 47; 72 |
| From the commit to the making of its cut | 6; 10; 15 | 19; 26; 28 |
| From the cut's arrival until the views show it | 89; 108; 121 | 127; 135; 150 |

At 100%, of 192 cores 68 computed, 50 sent (17 in the nodes, 33 in the network's tunnels), 2 waited for the disk, 23 were stolen and 48 idled. The last were last because
every cut waited for the slowest projector three times, lag lengthened the cut interval, slow machines kept their shards, and a node's shards shared one loop.
The load took 384 s against a least of 35, and `verify` had not finished after 1,310 s.

## Twelve machines of four cores

The question for separate machines was which stage waits on shared hosts, and what each change does there. One machine shows neither stolen time nor a real network.
Both clusters had 4 view and 4 projector partitions, four generators, and 30,000 writes/s with 183,000 reads/s. That is 80% of the full load's writes per core, and 37% of its reads.
The first had 3 million products and 8 million orders, and the second 2 million and 3 million. Processors and networks differ between such clusters. Neither had [the failover and capacity changes](failover.md) that followed.

| Mean stage, ms: median; 90%; slowest | First, one slow voter | First, two slow voters | Second |
| --- | --- | --- | --- |
| Round trip | 3.4 | 3.4 | 1.7 |
| Stolen share | 0.06; 0.15; 0.61 | 0.21; 0.58; 0.71 | 0.07; 0.14; 0.24 |
| `commit` | 6.0; 8.2; 9.1 | 8.6; 51; 56 | 5.1; 5.3; 6.0 |
| `report`, of which `cut` | 18; 20; 22, of which 9 | 91; 95; 114, of which 51 | 12; 13; 15, of which 5 |
| `output_0` | 1.0; 1.3; 25 | 11; 25; restarted | 1.1; 1.7; 2.3 |
| `output_1` | 4.8; 5.3; 64 | 57; 91; restarted | 5.5; 7.1; 8.3 |
| `output_2` | 8.7; 9.2; 43 | 84; 110; restarted | 10; 12; 12 |
| `apply` | 11; 14; 44 | 84; 126; restarted | 13; 14; 15 |
| Write p50 / p99 | 15 / 49 | 152 / 9,765 | 12 / 247 |
| Token read p50 / p99 | 28 / 104 | 182 / 522 | 22 / 115 |
| Cores computing; sending; stolen; idle | 11; 15; 5; 15 | 11; 9; 12; 15 | 11; 16; 4; 16 |

The first column had the old reference cache. The second also contains a killed node, but its latencies were as high before that. The third mixes all variants below, and includes a starved generator.
On the second cluster the load took 34 s against a least of 1.1, and `verify` of 15.5 million orders 11 s, with all views equal.

A stage computes for 0.1 ms after its input has arrived. **All other time is hops and waiting for other machines.**

### Each change by itself

On the second cluster, a temporary switch disabled one change at a time, in turns of 10 s for four minutes. The first 3 s of each turn are omitted, and so is one generator whose
reads queued for seconds. Each cell is the range of the four or five turns. The same minutes differed by a factor of two in stolen time, so the tails say little.

| Disabled | Write p50 | Write p99 | Token read p50 | Token read p99 | Node cores | Peer frames/s | Fsyncs/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Nothing | 9 to 15 | 24 to 77 | 14 to 39 | 28 to 90 | 15.0 | 50,000 | 5,200 |
| 16 uncommitted cuts, which this cluster did not need | 9 to 11 | 21 to 43 | 15 to 18 | 30 to 47 | 14.8 | 54,000 | 5,500 |
| [Redundant streams](redundant-streams.md) | 8 to 16 | 32 to 330 | 16 to 50 | 80 to 144 | 15.0 | 43,000 | 5,000 |
| [Parent keys](parent-keys.md) | 13 to 17 | 48 to 502 | 19 to 28 | 40 to 88 | 15.7 | 61,000 | 4,600 |
| [Rounds paced by the cluster](cluster-pacing.md) | 9 to 10 | 26 to 103 | 15 to 19 | 33 to 70 | 15.1 | 61,000 | 6,500 |
| All four | 11 to 15 | 40 to 66 | 24 to 35 | 64 to 87 | 15.4 | 60,000 | 5,400 |

At that round trip, writes and token reads have a limit of 51 ms. Both held it in seven of the eight turns of the first two rows, and in none of the four of the last. `SELECT 1` had a p99 of 24 to 44 ms.

Our first attempt ran each variant once, for 20 s, on the first cluster. It showed the new code with a write p99 of 6.7 s and the old with 56 ms. The cause was a machine that lost
60% of its CPU time and still led shards in the one step but not in the other. **On shared machines, only variants that alternate within seconds can be compared.**

## Three nodes on one machine

This checks what all the changes together cost where no machine is slow. Three nodes shared six cores, with 40,000 customers and a best seller of 600,000 orders. The client was that of d454a023 for both.
Each run saturated the nodes for 30 s after 40 s of warm-up, then sent 150,000 operations/s for 15 s, and ended with `verify` of 4.4 to 5.2 million orders. The runs alternated.

| Commit | Saturated reads/s | History p99, ms | Write p99, ms | `verify`, s | The host delayed the cores by, s |
| --- | --- | --- | --- | --- | --- |
| d454a023 | 247,657; 368,584; 369,109 | 4.3; 3.1; 5.3 | 10.5; 7.4; 12.8 | 15.2; 15.4; 19.0 | 0.4; 0.3; 4.2 |
| 803162ea | 371,876; 348,969; 315,092 | 4.0; 9.7; 4.5 | 9.2; **27.3**; 13.1 | 11.0; 10.9; 11.7 | 0.3; 31; 41 |

The median throughput is 5% lower, and one run missed the write limit. The host disturbed both slower runs of the new commit, and the undisturbed one equals the best old ones. So these runs neither show a loss nor rule out
one of a few percent. No answer was wrong.

## What stands in the way

1. **Slow leaders and slow voters.** In the first cluster they decided every tail. A cut is one Raft commit on three machines, whatever the cluster's size.
2. **`report` is now as long as all the projection.** It is a report timer, a hop, half a cut interval, a commit and another hop. The controller shares its loop and its log with a shard lane,
   so its messages still queue behind data.
3. **Starved generators.** One of four lost 29 to 60% of its CPU time. Check the table of generators before a long run, and replace those.
4. **Partition counts are still set by hand.** By these tables, projector partitions should be as few as hold the state in memory and keep a loop below half of a core, and at most 8, above which streams
   are no longer redundant. View partitions should be as few as fit the views in memory. Both rules need the sizes that replicas report, and are untested.
5. **Each index still computes its own aggregates and product table.** See [reading ahead](projector-read-ahead.md#what-remains).

The local cluster of `bench/schedules/noisy.toml` has only run in small forms. Its one full-size trial timed out without output, after a race at start-up that is now fixed. Whether it shows the latencies above is unknown.

## The question for 2716340f at full size

Redundant streams, parent keys, pacing, failover and atomic commit were each measured on at most twelve machines and 8 million orders. Which limits hold with all of them on 24 machines
and 250 million orders, and which stage waits there? Only that size has the stolen time of 24 hosts, 23,000 write connections and projector state beyond the caches.

Then, on the same kind of cluster with 50 million orders: what do the shared link and the longer rounds each gain, do the new placements carry the full load, and what latency does the network have with the reads alone?
