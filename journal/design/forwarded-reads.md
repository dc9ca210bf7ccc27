# Forwarded reads

## Problem

A forwarded read took two peer frames, and by [an earlier measurement](view-partitions.md) 23 us. A gateway also kept to one replica until a hedged request
beat it, and a replica served reads without a token until it was 5 s behind.

## Where the time goes

Three one-core nodes with one partition each served reads only, on 12 connections of depth 16. The loops used 14.5 us per read through any node and 7.0 us with
`--route`, so each of the two reads in three that were not local added 11 us (one run each, on a busy machine).

| Part, from a profile | Share of the 14.5 us |
| --- | --- |
| Reading the rows | 23% |
| Sending and receiving peer frames in the kernel, at 0.25 frames per read | About 17% |
| Sending to clients | 9% |
| Encoding, decoding and tracking the calls, and parsing a pipeline twice for read-ahead | About 23%, in parts of under 1 us |

Our first plan was to batch reads per peer and to pass their rows through undecoded. Both were already so: the messages of one loop iteration share a frame,
and a replica writes the client's DataRow messages. The two frames per read of the real cluster came from its rate. With 1,000 reads a second per loop,
spread over seven peers, no two meet in one iteration.

## Spacing the batches, which failed

So only waiting makes larger batches. Commit dbcacba5 sent at most four per round trip, and waited at most 0.5 ms. In the simulator, that cost 0.1 ms. We then
ran one [sidecar](sidecar-gateways.md) against one server, with TLS, a round trip of 2.3 ms and 10,000 unpipelined reads a second. Other programs overloaded the
machine. The builds alternated six times.

| | Without spacing | With it |
| --- | --- | --- |
| Frames from the sidecar per read | 0.24; 0.16; 0.16; 0.14; 0.20; 0.19 | 0.13; 0.10; 0.07; 0.03; 0.10; 0.08 |
| The server's loop time per read, us | 17.4; 10.5; 12.3; 12.5; 13.2; 13.2 | 11.3; 12.9; 12.4; 11.5; 12.2; 12.0 |
| Order history p50, ms | 3.3; 6.2; 5.3; 8.4; 3.8; 4.9 | 4.5; 6.4; 10.5; 786; 4.7; 6.9 |
| Its p99 | 9; 64; 42; 237; 23; 71 | 22; 89; 358; 1,090; 29; 113 |

It halved the frames, but saved under a tenth of the CPU, and the latency was worse in every pair. Probably the timer is one more wake-up that waits for a
busy core. We removed it; an idle machine was not measured.

## Choosing the replica

`ForwardedReadBenchmark` reads through two quiet gateways from 24 simulated servers that stall, with seed 1.

| Design | Mean / p99, ms | Requests per read |
| --- | --- | --- |
| Before: one replica, avoided for 1 s after a hedge beats it; hedge after 4 times the mean | 3.2 / 13 | 1.01 |
| Spaced batches, as in the rows below; choose by smoothed latency and silence; the same hedge | 3.3 / 14 | 1.01 |
| Hedge after 3 times the mean | 3.2 / 12 | 1.02 |
| **Hedge after twice the mean** | 3.2 / 9 | 1.05 |

We expected the choice to shorten the tail, and it did not: a stall of 5 ms is over before it can be avoided, so only the hedge helps. The choice stays
for a replica that is steadily slow but beats the hedge, which kept all its reads before and now gets under 5% (`ViewRoutingTest`). It also took
forwarded token reads from 25.5 to 19.9 ms on average, with stalls and uneven lag, and to 21.3 ms with the old hedge.

A replica that is 100 ms behind now declines forwarded reads, unless all are. Before, one that was 2 s behind gave the other nodes' sessions a visibility
p99 of 1.9 s (`StableCutSimulationTest`).

## The packet rate, and one batch in flight

A second run on 24 machines found the cause of the 25 ms, which neither the [token](stable-cut.md) nor the CPU explained. Those machines pass every packet through one user-space thread,
which saturates at 30,000 to 35,000 packets a second each way. Unpipelined connections got 185,000 reads/s while the loops were a third busy, and the cluster sent 530,000 frames/s, against about 190,000 without
forwarding. Each of six loops had links of its own, to replicas that differed by loop, so every read took a request frame and a response frame. The same queue delayed replication and cuts.

So the node, not the loop, must batch. All loops now use the same replica of a partition, and share one batch in flight per peer (`CallBatcher`). Calls that arrive meanwhile are sent by the
loop that receives the response. Unlike the spacing above, this needs no timer to wake, adds nothing to a lone read, and makes larger batches when the network is congested.

| One gateway in the simulator, round trip 2.3 ms | Request frames per read, before; after | Mean / p99 in ms, before; after |
| --- | --- | --- |
| 900 reads/s | 1.01; 1.02 | 2.5 / 4; 2.7 / 5 |
| 40 connections | 0.98; 0.48 | 2.7 / 4; 3.6 / 6 |
| 120 connections, 21,000 to 24,000 reads/s | 0.95; 0.17 | 2.9 / 4; 3.6 / 6 |
| The same with stalls | 1.00; 0.19 | 3.3 / 10; 4.1 / 12 |

A gateway then sends at most about 3,700 request frames a second to eight partitions. The simulator charges nothing for a packet, so it shows only the price: a third of a round trip.

On 24 machines, the same step then served 302,000 reads/s without an error, at 19 / 85 ms, with 219,000 frames/s. That run had other machines, with half the stolen time, a fifth of the data,
and other changes that save frames, so it does not isolate this one. Each machine was at 28,000 packets a second again, about half of them the clients' own.

On one machine a packet is cheap, and the batch only costs. Twelve nodes of two cores served 140,000 unpipelined reads/s of 20,000 customers. One build ran with and without the shared batch, alternately, for 12 s
after a warm-up of 35 s. The host withheld some CPU time in the first pair.

| p50 / p99 in ms (limit) | Without | With |
| --- | --- | --- |
| Order history (10) | 1,819 / 3,703; 0.9 / 11; 1.0 / 16 | 2.2 / 19; 1.3 / 31; 1.1 / 11 |
| With stalls (25) | 3.4 / 75; 1.5 / 21; 1.6 / 155 | 2.7 / 41; 2.4 / 29; 1.7 / 21 |
| A write with stalls (35) | 9.9 / 52; 7.0 / 40; 7.2 / 43 | 8.3 / 42; 8.0 / 44; 6.3 / 38 |

The median rises by 0.1 to 0.9 ms in the undisturbed pairs, the CPU time is equal, and **no run held all limits**. The first step used 19.7 of the 24 cores including its warm-up, and the second 14.7,
so the JIT compiler was probably still running.

Unpipelined clients themselves need one packet each way per read. 900,000 reads/s are 37,500 for each of 24 machines, which is above that limit before any forwarding or write. On such machines that rate needs
[gateways beside the applications](sidecar-gateways.md), which use the same batches.

## Not built

Forwarded writes share a frame only within one loop iteration. At 900,000 reads/s a node would send 120 writes a second to each of 23 peers, or 0.3 per round trip, so a batch in flight would rarely find a second one.

A profile after this change shows no part of the added CPU time above 4%, apart from the kernel (16%) and the codec (14% in all). On a busy machine a forwarded read still added 15 us, in one run.

One message for a whole batch, with packed requests and no call object per read, could save about 3 of the 11 us. The aim of 5 us also needs batches of
about 30 reads.

A later profile, of three one-core nodes with 192 unpipelined connections and 85,000 reads/s, again found nothing to remove. Forwarding took these shares of the 35 us per read:

| Peer frames in the kernel | The codec | Starting the read | Completing it |
| --- | --- | --- | --- |
| About 11% | 7% | 4% | 5% |

Flat messages, one look-up of the shared results instead of two, and fewer readings of the clock would together save about 3%, by our estimate. We built none of them.

The 5 s queues through gateways on 24 machines were probably the generators' own. Their probes took 7 ms and their writes 39, and 720 connections at 25 ms per read give exactly the 28,000 reads/s that each was served. We infer
that latency from the rate, and have not repeated the step with more connections.

Stock `pgbench` on three cores, with 1,200 connections and `session`, ran 66,600, 51,400 and 64,500 transactions a second. PostgreSQL 15, in the runs between them and at its best of 6, 12 and 24 connections, ran 16,200, 17,900 and 11,700.
That is about four times, against a target of eight. In a profile, page reads were 14% of the CPU time and sending to clients 15%; most of the rest was the writes.
