# Scale-out

## Problem

Hold 150,000 writes/s and 2 million reads/s on hundreds of small machines, with a design that works at 1,000. The
final figures and the hardware are in [their own entry](two-core-clusters.md). Every run below was made once.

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
projectors becomes a read outage. (The second round added write pacing and a wider common cut.)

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

## Second round

Every figure is one run, on builds that also took other changes, so no gain below is isolated or alternated.

### Finding the tail

| Servers | Change | Reads/s | p99 in ms: page, write, token read |
| --- | --- | --- | --- |
| 8 | [Replica choice and hot keys](replica-choice.md) in the client | 56,000 | 20, 96, 66 |
| 8 | Pre-touched heap, more read connections | 56,000 | 24, 29, 33 |
| 64 | The same, with 4 partitions | 459,000 | 59, 79, 155 |
| 64 | View checkpoints without RocksDB, two exchanges instead of three | 459,000 | 475, 87, 141 |
| 64 | Aligned rounds of at least 4.4 ms (9 of 14 reports) | 459,000 | 299, 83, 255 |
| 64 | Few peers per gateway, bounded cache eviction, 8 view partitions | 459,000 | 34, 70, 93 |
| 64 | A wider common cut, 8 projector partitions, 4 more generators | 461,000 | 30, 66, 69 |
| 64 | A build 20 minutes newer, a shorter warm-up (5 of 18 reports) | 461,000 | 37, 72, 84 |

Profiles did not explain the tail. A temporary watchdog that printed the stack of any event loop stalled for 40 ms did:

- **View nodes were in TLS handshakes**, minutes after the start. Any pin that was alive at a 100 ms tick went to all
  view nodes, and forwarded reads chose random replicas. Pins now wait 100 ms and, for a paged read, go to one
  partition; each loop prefers the same replica. Stalls of view loops fell from 164 to 5 per minute.
- **Shard nodes evicted a quarter of their log cache at once**, for up to 150 ms. Their stalls fell from 25 to 0.
- **Lag of over 100 ms split a node's views**, so reads without a token waited. The tolerance is now 20 cut intervals,
  counted from the node's newest view.
- With 4 projector partitions, all views lagged together for about a second at a time. We suspect one projector's
  collection, since every consumer depends on every partition. 8 partitions hid it. Subscribing to both replicas was not built.

**A wrong guess:** shard nodes used 66% of their CPU at 930 writes/s and 71% at 2,500, so we expected a minimum round
interval to free a lot. It took them to 62%, and their packets from 38,000/s to 29,000/s.

ZGC did not help one-core nodes: at 28,000 reads/s on 12 of them, write p99 was 125 ms against 79 ms with G1.

### 291 servers

| Cut interval, client | Reads/s | p99 in ms: page, write, token read |
| --- | --- | --- |
| 25 ms, alternating replicas | 1,008,000; 1,512,000; 2,017,000 | 43, 62, 130; 71, 87, 166; 258, 144, 225 |
| 50 ms, one preferred replica | 1,513,000; 2,016,000 | 140, 62, 136; 774, 86, 303 |
| The same, later, while machines were being added | 1,210,000; 1,513,000 | 89, 44, 144; 395, 54, 268 |

The replicas of one partition were saturated in every run, even at half the load. We blamed the refreshes of shared
results and made clients keep to one node, **which did not help**. Key 1 is the top product, seller and customer, and all
three hash alike. A profile showed half of the page work in paged or forwarded reads. The benchmark reads whole histories,
and that customer's grows with every run, which would explain why later runs were worse; this is unconfirmed. The fix
would be more replicas for a busy partition, which placement does not do.

Loading 270,000 products into the cold cluster took 109 s, against 3 to 8 s for fewer products on 64 servers. It is the
first use of the links between shard leaders. The cause is unknown.

### 1,000 machines

The run was shorter and less clean than planned, and the budget allowed no second one.

- The one-core machines began their schedule 30 s late. We realigned their windows by time, so the full rate was never
  offered at once, and the view nodes died in two groups.
- The new nodes had 45 s of traffic before the measurement. The test network reported silent links to several of them.
- The tail broke when the shard delay and the one-core generators' highest rate began together. The median generator's
  p99 was still 63 ms and the worst was 32 s, so the first 20 s may be overloaded generators.
- Later all generators suffered, and the median view node went from 45% to 81% CPU. We suspect a feedback loop: once
  views lag, waiting reads hedge to more and more of their 20 siblings, and each new peer costs a handshake. Unconfirmed.

Runs with stock clients overloaded 64 servers at 132,000 pipelined reads/s; one unpipelined run lost its reports.

Other results of this round, with 0.2.0: on 64 servers at 395,000 reads/s, one slow projector raised the token read p99 from
71 to 90 ms, and one slow shard node the write p99 from 68 to 114 ms. At 263,000 reads/s, page p99 stayed below 37 ms through
the loss of a shard node, a projector and two view nodes; rebuilding 25 million orders took 40 s with a page p99 of up to 528
ms; and `lockstep verify` under that load made 20,700 writes time out. On the 803 servers page p99 reached 24 s, and `lockstep
verify` had not finished after 110 s.

## Third round

We reread the logs of the 803 servers and changed all of the following before the next large run, so their separate gains
are unknown. [stragglers.md](stragglers.md) covers slow machines.

| Finding | Change |
| --- | --- |
| The top customer gained 480 orders/s and was read whole 17 times a second. That saturated one partition, which also owned the hot product | Long results take turns (`TurnQueue`). Busy partitions take replicas from others. Shared results are refreshed in the background. The benchmark reads whole histories on their own connections |
| Lagging reads asked all 20 siblings; 80 TLS handshakes timed out | Each loop uses three siblings |
| The audit's coordinator was a projector, the busiest of them during the faults | A view node coordinates, and connects to the replicas before it chooses its cut |
| `lockstep.nodes`, which every client polls, took quadratic time | One pass |
| Losing one replica moved every client of its partition | Only its own clients move |
| With 32 partitions, 25 ms cuts used the projectors' whole send budget | The default interval grows with the partitions |
| A cold bulk write opened the links between shard leaders one at a time | Shard nodes connect in advance. 330,000 products then loaded in 6.8 s |

| Full load; p99 in ms | Page | Write | Token read |
| --- | --- | --- | --- |
| Before: 291 servers, 25 and 50 ms cuts, reads collected for 10 ms | 258; 774 | 144; 86 | 225; 303 |
| After: 235 servers, 59 ms cuts, reads collected for 20 ms | 68 | 4,850 | 283 |
| Before: 803 servers at 75% of it, worst window under faults | 24,248 | Not compared | Not compared |
| After: 874 servers, worst 10 s under faults | 356 | 10,093 | 3,572 |

Part of the page gain is the benchmark's change. **Writes got much worse.** We had also gone from 96 shard nodes to 64, and
leaderships now moved under load.

One event loop instead of two on a two-core shard node made no clear difference at 1,900 led writes/s (p99 30 against 42 ms).

### Flaws of the last large run

- The 235 servers were measured while further machines were being started, and their generators began 10 s late. The step
  at 1.2 times the load overlapped with the joining of 392 nodes.
- Distributing the build took four minutes that we had not planned for, and the machine time ran out when the load ended.
  So `lockstep verify` did not run, and we have no server logs, no CPU by role and no reports of the 50 stock clients.
- One whole history failed with `72000`. We suspect that its replica was no longer among those that had the pin.
