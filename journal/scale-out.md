# Scale-out

## Problem

Hold 150,000 writes/s and 2 million reads/s on hundreds of small machines, with a design that works at 1,000. The
current figures and the hardware are in [docs/sizing.md](../docs/sizing.md). Every run below was made once.

## Spreading cuts

| Option | Messages per cut | When a relay dies |
| --- | --- | --- |
| The controller sends to all | 1,000 from one node | Not applicable |
| A tree | 1 per node | Its subtree waits for a timeout |
| **A tree with two parents per node** | 2 received per node, 16 sent per relay | Nothing waits |

Only the third was built. With 1,000 simulated nodes, a write reached every node within 60 ms just after three
first-level relays died, and within 1 s after both parents of those subtrees had died. Heartbeats travel up the same
tree. In the two large real clusters, only nodes that we killed or paused were ever reported down.

## Runs

| Servers x cores | Offered reads/s | Result |
| --- | --- | --- |
| 8 x 2 | 56,000 | Served; read p50 5 ms, p99 483 ms, with a profiler attached |
| 64 x 2 | 450,000 | Served, which is linear; read p50 12 ms, p99 4.2 s, with a profiler attached. View nodes at 92% CPU |
| 323 x 2 | 2,000,000 | **Collapsed.** Shards committed 150,000 writes/s, views fell 22 s behind, and 7,000 reads/s were served |
| The same, 75 ms cuts | 2,000,000 | Views 9 s behind, 878,000 reads/s |
| 163 x 4 | 2,000,000 | Served; views about 100 ms behind; read p99 9 s |

From 8 to 64 machines the rate was linear but the tail was not. From 64 to 323 machines, the highest rate that we saw
served grew 1.6 times for 5 times the machines, far from the goal of 80%. We had only doubled the projectors.

**The projectors were the bottleneck, and we had guessed the view nodes.** On a two-core projector the event loop got
about 40% of a core; the tunnels took 60% of one, and compaction and the collector most of the rest. One node made about
3,300 socket writes/s at 13 cuts/s. Four things changed together before the last run, so their separate gains are unknown:

- four cores per machine;
- projectors batch their frames while backlogged, probe less and checkpoint less often;
- projectors are leaves of the relay tree. They had been its first level, to get cuts early;
- the cut interval grows while all views lag ([cut-interval.md](cut-interval.md)).

**Lag stops reads that carry no token.** Views lag by different amounts. A session that has read a fast view must wait
for a slow one to reach the same cut. Nothing throttles writes when views fall behind, so a sustained overload of the
projectors becomes a read outage. This is unsolved.

**The remaining tail.** At full load the median read per load generator ranged from 7 ms to 2.7 s, while token reads, on
their own connections, had a p99 of 332 ms. So the queues were per connection. The benchmark binds each client thread to
one replica per partition and never avoids a slow one; we suspect that, with the partition of the best seller, but did
not confirm it.

**Cold starts.** After a minute of traffic the JIT compiler still took 20% of the JVM's CPU on view nodes and 33% on
shard nodes. The first load into the 323 machines failed with `55P03` and succeeded when repeated, probably because many
peers were connecting at once.

## Faults on 163 machines

At 1,008,000 reads/s and 75,000 writes/s we killed a shard leader, a projector and three of 64 view nodes, paused
another shard leader for 3 s, and rebuilt `product_ratings` (3.1 s). Every 5-second window kept its throughput, no
answer was wrong, and 4,147 requests (0.01%) failed. Read p99 rose from 0.1 s to over 2 s and stayed there, with the
clients of the dead nodes forwarding through other partitions. `lockstep verify` then found `product_ratings`,
`product_page` and `seller_totals` equal on all live replicas. The other three views were not verified: on the 323
machines, verifying all six had not finished after 85 s.

## Flaws of the last runs

- A first run on the 163 machines is void. Its script dropped and reloaded the tables while clients ran, and the checker
  reported 12.7 million violations; 939 of the 940 retained examples were missing products, and the other named a cut
  within the reload.
- That reload stopped early in `reviews`, so the later runs had few loaded reviews, and orders from the void run.
- Some load generators may have started 10 s before the others, and one extra generator ran unrecorded.
- The client reports of a fault run on the 323 machines were lost.
