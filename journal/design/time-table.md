# Where the time goes

The main job is 2 million reads/s and 150,000 writes/s, with 253 million orders on 24 machines of eight cores, or 2 billion on 64 of six. **It is served, but the limits hold only at a fifth of it.** This entry has the latest tables, what stands in the way, and then the earlier tables.
[Measuring a cluster](../../docs/measuring.md) describes the command that prints them.

## Release 0.4.0 on 24 machines

The questions were which share of the full load holds the limits with the defaults, whether the load is still slow, and what faults, stock connections, a rebuild and a backup cost at this size. One machine has neither the links nor the stolen time.

One cluster ran the steps of `bench/schedules/full-load.toml` at bbc02a84, each once. Its only setting was `session`, so it had 64 shards, 8 view partitions of three replicas, and [4 projector partitions](packet-budget.md#the-trial-without-spans).
[Sizing](../../docs/sizing.md#24-machines) has the latencies. The hosts stole 2% of the median server's CPU time and 23% of the worst one's, so **this cluster was quieter than those of the earlier runs, and a part of the gain over them is the machines'**.
Of 36 generators, we left out the six that were most starved before the full load, and used the best 16 for the step at 20%. Each had 1,440 write connections, twice as many as before.

| Share of the load | Least at a round trip of 1.2 ms | 20% | 50% | 100% | 100% with a rebuild | ace1ebfd at 100% |
| --- | --- | --- | --- | --- | --- | --- |
| Order history, p50 / p99 | 3.7 | 5.4 / 20 | 6.6 / 22 | 8.8 / 46 | 10.5 / 61 | 24 / 135 |
| Write | 2.4 | 8.1 / 26 | 12 / 43 | 19 / 514 | 27 / 3,293 | 77 / 5,997 |
| Token read | 6.6 | 18 / 32 | 37 / 62 | 54 / 131 | 90 / 375 | 178 / 754 |
| `SELECT 1` | 1.2 | 2.4 / 17 | 3.8 / 22 | 6.0 / 43 | 7.6 / 59 | 20 / 100 |

| Mean stage, ms: median; 90%; slowest machine | 20% | 50% | 100% | 100% with a rebuild |
| --- | --- | --- | --- | --- |
| `round` | 2.1; 2.4; 2.4 | 2.5; 2.8; 3.2 | 2.8; 4.0; 4.8 | 3.3; 4.8; 5.7 |
| `commit` | 3.4; 5.3; 7.2 | 6.5; 8.0; 14 | 9.6; 17; 22 | 13; 20; 26 |
| `report`, of which `cut` | 11; 13; 15, of which 4.2 | 19; 22; 24, of which 8.1 | 26; 31; 33, of which 12 | 29; 33; 41, of which 13 |
| `input_1`, after the first exchange | 3.0; 3.5; 3.5 | 7.5; 8.6; 9.5 | 15; 29; 46 | Includes the new generation |
| `input_2`, after the second | 5.9; 6.2; 6.5 | 14; 15; 16 | 23; 26; 27 | 83; 88; 102 |
| `apply` | 8.4; 9.0; 9.9 | 21; 23; 25 | 37; 40; 42 | 68; 70; 76 |

| The 192 cores | Computing | Sending: the nodes' kernel time; the tunnels | Disk wait | Stolen | Idle | Peer frames/s | Packets/s, in and out |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20% | 34 | 12; 34 | 2 | 9 | 100 | 144,000 | 700,000 |
| 50% | 46 | 13; 36 | 1 | 10 | 85 | 123,000 | 940,000 |
| 100%, for which the least is 9 | 61 | 15; 41 | 1 | 7 | 65 | 122,000 | 1.22 million |
| 100% with a rebuild | 75 | 17; 40 | 1 | 7 | 50 | 111,000 | 1.24 million |
| The load | 52 | 9; 13 | 1 | 6 | 112 | | |
| The first `verify` | 110 | 14; 6 | 0 | 3 | 58 | | |

The least times count as in [the run with 2 billion orders](#two-billion-orders); that of the rebuild uses the 65 idle cores.

| Long job, s | Took | Least | Done: half; 90%; last | Why not faster |
| --- | --- | --- | --- | --- |
| Loading 253 million orders with their views | **570**; it was 391 at 2716340f and 717 at ace1ebfd | 21 | 536; 541; 541 | The eight projector machines used about five cores each, with a loop at 83%, and the others 1.5 |
| `verify` of 381 million orders | 56 | 8 | 52; 52; 52 | |
| Rebuilding `order_history` with 381 million orders, 600 s of it under the full load | **801** | 29 | The scan's rows: 170; 320; 390 | See below |
| `verify` of 495 million orders, beside the rebuild's end | 94 | 10 | 90; 90; 90 | |
| Backing up 552 million rows, of which 110 s beside the rebuild | 287 | | | The four cores of its client were all busy |

Both of these `verify` runs found all views equal, and none of the 2.4 billion checked reads of the twenty minutes was wrong.

- **The load's regression is partly our choice.** With eight projector partitions, the trial loaded 830,000 orders/s, against 790,000 at 2716340f. With four it loaded 540,000, and so did this run.
- **The load is paced by the faster replica of each projector.** One replica on a slower machine was 230 s behind at its end, and needed three more minutes. Its partition had no current second replica for that time.
- **The rebuild replaced the clean second ten minutes**, since the first had already missed the limits. No view lagged by over 2.6 s. But the scan ended after 390 s, and the initial content was complete only after 665, when the traffic had ended.
  The catch-up then took 135 s. From 240 s on, writes were refused in bursts, 4% of all. A profile near the end showed one loop of a projector in the lookup stage, and we infer that this loop delayed the readable generation too.
  Three reads of a whole history failed with `72000`. The projector machines had up to 22 of their 24 GB of disk in use. **We do not know whether a rebuild ends while the full load continues.**

### Faults at 75%

[The guarantees](../../docs/guarantees.md#measured-recovery) have the table. No answer was wrong, and **every target for time was missed**. The first 6 s had a write p99 of 79 to 127 ms, and it then stayed above 0.5 s until the end.

- **Two trios had no reserve.** One machine lost 40% of its CPU time throughout and led almost nothing. The pause and the slow disk hit the other two of its trio, so one machine led 11,000 to 14,000 writes/s, with up to 77,000 packets/s. The trio of item 3 below did the same without any fault.
  A queue that the pause had built took 110 s to drain, and hid the costs of the next three faults. Pages kept a p99 of 27 to 80 ms in nearly all of those windows, and up to 261 during the pause.
- **The last two faults overlapped, by our choice of 60 s between them.** The killed projector node was still recovering when we erased another node of its trio, which also held the same view partition. That left one slow machine to serve an eighth of the reads and to feed two recoveries.
  Its commits took 200 to 290 ms, and a tenth of all requests timed out until the traffic ended 85 s later. The clients' reads did not move to the other partitions' nodes, which have no copy.
- **Both nodes became `up` only after the traffic had ended**, 144 and 207 s after their starts. We did not find out which of their roles was last.
- A `verify` that began while the erased node was recovering found eight views equal. It had finished all jobs of the other two, but had no verdict when we stopped it after 135 s. We do not know what it waited for. Repeated, it found both equal, with 556 million orders, in 73 s.

### What stands in the way

1. **The machines' network.** Each server's packets pass [two single threads](packet-budget.md#the-trial-without-spans), at 50,000 packets and 240 MB a second. With the reads alone and no write, `SELECT 1` had a p99 of 28 ms and pages 38, against a limit of 32;
   on the median generator pages had 18. With the writes, `SELECT 1` alone has 43. A third of the cores idle, and the busiest loop of a projector uses 60% of one.
2. **A token read crosses eight links**: the report, two for the cut's commit, the cut's delivery, two exchanges, the frame to the view, and the answer. Three of those wait for the slowest of four pairs. That is 2 ms for each at 20% and 7 ms at 100%,
   so this limit fails first. Publishing a cut before its commit, or reading without the exchanges, would each need a new proof; neither is built.
3. **A shard's three replicas are one fixed trio of machines**, so only they can take each other's leaderships. In the trio with the slowest projector machine, two machines lost their shards. The third then led 19,000 to 20,000 writes/s, three times the mean, with
   89,000 packets/s. The write p99 was 51 to 76 ms in each window of the first 150 s, and up to 7.8 s in those 100 s. We infer the same cause for the other slow windows: the refusals that we sampled came from the trio of the machine with the most stolen time, two of whose nodes also lost their shares. Spreading each node's shards over several trios would help, but multiplies the packets of each round.
4. **Fixed costs.** The nodes use 45 cores at 20% of the load and 76 at 100%, which is 38 us per read against the target of 25. The increase between the two is 19 us per read. The frames do not fall with the load, since rounds and cuts keep their rate.

Stock connections are bound by the packets too. At 302,000 reads/s, the servers carried 1.5 million packets a second, and a forwarded read spent 24 ms in its gateway; the backup was still running. Offered 503,000, they served about 360,000 with 1.9 million packets.
Through a gateway on each generator, with 1,536 connections each, the servers had only 680,000 packets a second and committed in 4 ms. There the limit was the generators, whose four cores ran the benchmark, the gateway and the tunnel, and were 76 to 83% busy.

Not run: fewer than 24 machines, a restore, `latest`, and the 2 billion orders on this commit.

## Release 0.4.0 on 200 machines of two cores

The question was whether the same commit carries the full load on many small machines. **It does not**: [sizing](../../docs/sizing.md#200-small-machines) has the result of the one run. The defaults gave 66 view partitions and 32 projector partitions.
One server's samples are missing.

| Load | Computing | Sending: the nodes' kernel time; the tunnels | Stolen | Idle | Packets/s | Cuts/s | `commit`; `report`; `input_1`; `input_2`; `apply` on the median machine, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 50% | 81 | 32; 139 | 31 | 111 | 1.9 million | 13 | 14; 109; 125; 352; 329 |
| 100%, for which the least is 9 | 77 | 33; 137 | 36 | 111 | 2.3 million | 16 | 19; 100; 190; 467; 441 |

- **The tunnels used more CPU time than the nodes**, and a node's loops waited for a core for longer than they ran: 0.62 cores against a busiest loop of 0.22.
- **Each exchange took 125 to 280 ms.** With 32 partitions a consumer follows one replica of each producer, so we infer that every cut waits twice for the slowest of 32 machines. The stages of the slowest projector lagged by 3 to 8 s.
  The views then lagged by about a second, at which writes are refused. We had no time to try fewer projector partitions, which the 24 machines suggest.
- **The first load failed.** It began 10 s after the nodes were ready, with 800 connections to all 200 nodes and 13 million orders. It repeated 1,671 statements, mostly for shards without a responsive leader or with a full queue, and gave up after four minutes, when
  99.8% of the orders were stored. The controller's leader changed nine times meanwhile, and 59 nodes were marked slow. Each `COPY` has rows for all 64 leaders, and we infer that the 12,800 links between gateways and leaders overloaded the leaders' machines.
  After a `DROP` of the tables, eleven connections loaded 2.6 million orders in 25 s without a retry.

## Two billion orders

One run of `bench/schedules/two-billion.toml` on 384 cores, for [this question](two-billion-orders.md#the-question-for-the-first-run). It began at 11d541d7, and from the restart on also had the fix for the crash and 32 pages of
parent keys in flight. [Sizing](../../docs/sizing.md#two-billion-orders) has the latencies and sizes. The hosts stole 6% of the median machine's CPU time under load, and 35% of the worst one's.

The least times allow 16 us of CPU time per order for a load with its views, 5 for a rebuild and 4 for `verify`, on all cores, or on the 100 idle ones for the rebuild. A server counts as done at 95% of its CPU time in that phase.
*Sending* is the nodes' kernel time, and then the network's tunnels.

| Phase | Took, s | Least | Done: half; 90%; last | Computing | Sending | Disk wait | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 73 million sellers, products and customers | 33 | | All at the end | 84 | 37; 40 | 1 | 28 | 195 |
| About 500 million orders, while the shards load the product keys | 227 | | 217; 222; 222 | 52 | 15; 59 | 2 | 34 | 220 |
| About 920 million orders | 150 | | 145; 145; 150 | 89 | 21; 36 | 3 | 30 | 206 |
| *A crash, its fix, a restart of all nodes, and the search for the missing rows* | *330* | | | | | | | |
| The product keys again | 40 | | All at the end | 119 | 20; 44 | 2 | 29 | 169 |
| The remaining orders | 115 | | All at the end | 85 | 20; 30 | 4 | 28 | 219 |
| 200 million reviews | 245 | | 185; 230; 235 | 46 | 11; 30 | 1 | 30 | 268 |
| Views, until `seller_dashboard` starts | 310 | | 295; 295; 305 | 139 | 24; 58 | 0 | 26 | 135 |
| Views, the rest | 367 | | 325; 340; 350 | 117 | 15; 33 | 1 | 24 | 197 |
| **The load, without the interruption** | **1,487** | **83** | | | | | | |
| The full load of traffic | 600 | 9 cores | | 130 | 34; 88 | 2 | 28 | 100 |
| That with the rebuild of `order_history` | **Over 626** | 105 | Cancelled | 171 | 41; 87 | 2 | 21 | 60 |
| `verify` of 2.23 billion orders, all equal; the cores are those of its first 335 s | **382** | 23 | | 138 | 32; 18 | 3 | 9 | 187 |

The targets were 15 minutes for each job, and only `verify` met its target. **No job was bound by the CPU of the whole cluster.** The last were last for these reasons:

- **Tables.** Each `COPY` has rows for all 128 shards, so the slowest leader sets the pace. That was a machine with a third of its time stolen, or one that was still [loading the product keys](parent-keys.md).
- **The crash.** A look-up of parent keys exceeded its work budget and was cancelled, which stopped its node. The loader then failed, because it did not repeat a `COPY`. Both are fixed. A temporary patch
  resumed the load, and the views then read exactly the expected 2,003,000,000 orders.
- **Reviews.** Their references start with an empty key set, and all 264 connections began at once. Checks queued for over 5 s, and 447 statements failed. The loader repeats a statement by asking for each of its 15,000 customers
  in turn, which took 40 s each time. It now sets a longer timeout; that has not run at this size.
- **Views.** A [build](parallel-builds.md) starts at most four dataflows, so `seller_dashboard` began after 310 s, and its last stages run on one event loop of each machine. Those loops were saturated while 265 cores idled.
  All of its replicas finished within the last 70 s.
- **The rebuild** had about two thirds of its orders in the views when the 540 s of traffic ended. After 86 s more without traffic, it had read nearly all rows, but still had to finish its lookups and catch up. We cancelled it to leave time for `verify`.
  The two generations share the view memory, and block reads rose from 106,000 to 257,000 a second. **In the last 100 s of traffic, both replicas of one view partition fell behind, by up to 22 s**, and up to half of all writes were refused.
  [A slow checkpoint was the cause](builds-under-load.md). Two reads failed with `72000`.
- **`verify`** kept 340 cores busy for a minute. For the next 80 s, half of the machines idled while about twenty scanned. We first inferred that those led the most shards, but [the rows were spread evenly](builds-under-load.md#two-more-changes-from-that-run).

| Mean stage at 100%, ms: median; 90%; slowest machine | 64 machines | During the rebuild | 8 machines, with the same load on each |
| --- | --- | --- | --- |
| `commit` | 17; 22; 31 | 19; 33; 47 | 7.3; 9.4; 9.4 |
| `report`, of which `cut` | 52; 57; 62, of which 21 | 64; 73; 107, of which 29 | 14; 16; 16, of which 6.5 |
| `input_1`, after the first exchange | 59; 63; 145 | 80; 154; 1,967 | 5.2; 6.1; 6.7 |
| `input_2`, after the second | 121; 125; 164 | 179; 197; 222 | 8.4; 9.2; 11 |
| `apply` | 164; 176; 197 | 236; 249; 273 | 12; 13; 20 |
| Token read, p50 / p99; the least is 15 | 186 / 463 | 283 / 672 | 23 / 59 |
| Cuts/s; peer frames/s of one machine | 53; 9,000 | 48; 8,000 | 146; 6,700 |
| Node CPU time per read, us | 81 | 105 | 68 |

A stage computes for about a millisecond. **Each exchange takes 60 ms on 64 machines, and 4 on 8**, also at half of the load. We infer that it waits for the slowest of 32 pairs, and each consumer for the slowest of its 32 links.
The tunnels used 88 cores for 2.7 million packets a second, and `SELECT 1` had a median of 12 ms. Three of the 32 generators had 93% of the timeouts, and set the merged page p99.
The controller's leader changed five times in the ten minutes.

What we would change first, in order:

1. Use fewer projector partitions for steady traffic than for builds, or exchange through fewer links. The earlier [spans](projector-spans.md) did that, but their moves were unsafe. A longer `cut_interval_ms` is untried at this size.
2. Keep a build from evicting the readable generation's blocks, and pace it by the lag of the readable views.
3. Start all dataflows of a build together, and spread the stages of one over the event loops.
4. Let the scans of `verify` use all replicas of a shard.

## Before and after, at full size

The questions were which limits hold and which stage waits, with the stolen time of 24 hosts, 23,000 write connections and real links. One machine shows none of these.

Each run had a new cluster of 24 servers and 32 generators, and each step ran once. **The clusters differed more than the builds, so the columns show where the time goes, and not what a change gained.** [Fewer packets](packet-budget.md) has the variants that alternated.

| | Before: 2716340f | Trial: 41a9f8c4 | After: ace1ebfd |
| --- | --- | --- | --- |
| Million orders loaded | 253 | 53 | 253 |
| Settings | 8 view and 8 projector partitions | `session`, and temporary switches | `session`; see the load below |
| Processors | With AVX-512 | With AVX-512 | Some or all without it. The same reads took 1.7 times the trial's CPU time, on more data |
| Round trip at the start, ms | 1.8 | 1.9 | 5.2, perhaps disturbed: `SELECT 1` later took 3.8 |
| Stolen share at 100%: median; 90%; worst | 0.11; 0.29; 0.50 | 0.05; 0.12; 0.32 | 0.02; 0.05; 0.06 |

Latencies are p50 / p99 in ms over all generators. The least counts round trips of 1.9 ms: one and half a read batch for a page, two for a write, and three and half a cut interval for a token read.

| Build; share of the load | History | Write | Token read | `SELECT 1` | Errors | Node cores |
| --- | --- | --- | --- | --- | --- | --- |
| *Least; limit* | *4.4; 37* | *3.8; 52* | *8.7; 52* | *1.9* | *0.01%* | *9 at 100%* |
| Before, 25% | 10 / 457 | 21 / 2,097 | 111 / 1,090 | 6.9 / 120 | 27,295 | 46 |
| After, 25% | 10 / 63 | 20 / 81 | 38 / 75 | 6.6 / 51 | 0 | 50 |
| Before, 50% | 15 / 285 | 42 / 2,064 | 155 / 532 | 13 / 128 | 4,028 | 57 |
| Trial, 50% | 8.8 / 158 | 16 / 197 | 34 / 217 | 5.3 / 73 | 272 | 54 |
| After, 50% | 11 / 68 | 23 / 152 | 56 / 133 | 7.7 / 53 | 0 | 67 |
| Before, 100% for 90 s | 27 / 2,114 | 131 / 10,027 | 226 / 651 | 20 / 155 | 676,676 timeouts | 76 |
| Trial, 100% for 120 s | 9.9 / 1,163 | 20 / 774 | 47 / 220 | 6.4 / 99 | 61,436 timeouts | 67 |
| **After, 100% for 600 s** | **24 / 135** | **77 / 5,997** | **178 / 754** | 20 / 100 | 1.5 million timeouts, and 3.8% of the writes refused | 95 |
| After, only the reads of 100% | 7.7 / 55 | | | 3.8 / 38 | 0 | |
| After, 50% with `latest` | 53 / 2,343 | 135 / 469 | 23 / 1,884 | 10 / 80 | 4,888 refusals | |

In the ten minutes, product pages had a p99 of 1.8 s, and 99% of the refusals fell in the first five, while dataflows were spreading. The trial's tails are those of a few starved generators: on the median one, pages had a p99 of 58 ms, writes 151 and `SELECT 1` 50.
None of the last run's 1.9 billion checked reads was wrong.

| Mean stage at 100%, ms: median; 90%; slowest machine | Before | Trial | After |
| --- | --- | --- | --- |
| `round` | 2.7; 3.0; 3.3 | 2.8; 3.0; 3.1 | 9.8; 11; 12 |
| `commit` | 30; 59; 62 | 9.3; 12; 13 | 46; 66; 70 |
| `report`, of which `cut` | 97; 122; 128, of which 55 | 22; 25; 26, of which 9 | 55; 63; 65, of which 25 |
| `apply` | 133; 146; 173 | 33; 35; 35 | 81; 85; 88 |
| Writes that wait for admission, and for how long | 38%; 95 | 3%; 18 | 19%; 36 |

| The 192 cores at 100% | Computing | Sending: the nodes' kernel time; the tunnels | Disk wait | Stolen | Idle | Peer frames/s | Packets/s, in and out |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 58 | 18; 31 | 2 | 28 | 53 | 168,000 | |
| Trial | 53 | 15; 37 | 1 | 13 | 71 | 115,000 | 1.2 million |
| After | 78 | 18; 38 | 1 | 5 | 50 | 103,000 | 1.3 million |

**Why the last were last.** Before, they were slow machines: both nodes of one projector pair, and two of three controller voters. After, hardly any time was stolen, and the last had more work: shards committed in 46 to 70 ms on the twelve machines with the
busiest projectors, and in 19 to 31 on the others. The write tail of seconds is the queue of such a leader's clients, each of whose connections carries one write at a time.

| Long job, s | Took | Least | Servers done: half; 90%; last | Node cores; idle |
| --- | --- | --- | --- | --- |
| Load, before | 391 | 21 | 376; 376; 376 | 77; 70 |
| Load, after | **717** | 21 | 690; 695; 700 | 71; 83 |
| `verify` of 303 million orders, before | 103, all equal | 6 | 79; 79; 84 | 56; 117 |
| `verify` of 448 million orders, after all faults | 80, all equal | 9 | 74; 79; 79 | 107; 73 |

The load became slower, also on the trial's machines (424,000 orders/s against 790,000). It made 500 cuts a second instead of 270, because the interval counts entries and not bytes, and the controller now commits faster. We infer that smaller cuts combine fewer changes of each aggregate. On one machine, halving the cuts
saved 12% of the CPU time, in one pair of runs. After 6.5 minutes we set `projector_partitions = 8` by hand, and back to 0 after the load, because one node's disk was filling with [uncompressed output](three-node-capacity.md#the-loss-against-d454a023-is-real). That did not make it faster.

### Faults

The last run had them at 75% of the load, where 0 to 15% of the writes failed anyway, so small costs are hidden.

| Fault | Result |
| --- | --- |
| A projector node is killed for 20 s | **97% of all page reads timed out for 30 s**, and up to 70% of the writes were refused. It was ready 67 s after its start. Before, at 50%, only its own connections had failed |
| A node pauses for 10 s | Its own requests failed or waited. The page p99 reached 3.3 s, and the median stayed |
| A projector node loses half of its CPU time for 30 s | Nothing above the background |
| The controller's leader is cut off for 10 s | A new one led after 1.5 s. Its own connections failed, the token read p99 was 1.3 s in one window, and no write was refused |
| A disk at 10 IOPS for 25 s | Nothing above the background |
| A node returns with an empty disk | The page p99 was 1.1 s for 12 s. **It was not ready after 85 s** |
| It then loses its power, and its unsynced writes | It was ready 67 s after its start. Three reads of this step failed with `72000` |

We infer the cause of the first row from logs and samples. In a minute without writes, `product_page` had begun to contract onto one pair, 16 s before a node of that pair was killed. The other was 6 to 10 s behind, with 90% of its cores busy.
Beyond 5 s of lag a session no longer prefers that view's cut, so every pipelined connection waited for the view at each of its reads. An earlier build collapsed in the same way at 100%, from a lag of under a second.

### Stock connections

| Unpipelined reads/s offered | Served | History, ms | Peer frames per read |
| --- | --- | --- | --- |
| Before: 300,000 to any node | 185,000 | 10 s, which is the timeout | 2.9 |
| Trial: 300,000 to any node | 302,000 | 19 / 85 | 0.7 |
| After: 900,000 through a gateway on each generator, whose cores were 77% busy | 870,000 | 5,276 / 10,093 | 0.3 |

The last run's direct steps did not start, because one node was still recovering.

## What stood in the way at ace1ebfd

Items 2 to 6 have had changes since.

1. **The machines' network.** Each sends all packets through one thread, which 25,000 packets/s each way nearly fill. With the reads alone, `SELECT 1` has a p99 of 38 to 67 ms, so the page limit cannot hold on these machines. With writes its median is 6 to 20 ms, and a token read
   crosses about eight links. By our estimate three quarters of the packets are now the clients'.
2. **Projectors share machines with shards and reads.** Those machines commit in twice the time. They should lead fewer shards, or be machines of their own.
3. **Moves of projector state under load.** Dataflows contracted at 25% of the load and needed ten minutes at 100% to spread again. The copies filled links until peer connections timed out. ec1040a9 [changes both rules](projector-spans.md) and has not run at this size.
   A move should also keep the old pair until both new replicas keep up.
4. **A view that lags by over 5 s stops the other views' reads** on each pipelined connection that reads it.
5. **The controller moves too often**: its leader changed eight times in the ten minutes, and each change delays the cuts.
6. **The load's cuts are too small**, and [each index repeats state](shared-state.md).

Not run: a second ten minutes, several hundred small machines, and fewer than 24.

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

## Twelve machines of four cores, between d454a023 and 2716340f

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

## Three nodes on one machine, at 803162ea

This checks what all the changes together cost where no machine is slow. Three nodes shared six cores, with 40,000 customers and a best seller of 600,000 orders. The client was that of d454a023 for both.
Each run saturated the nodes for 30 s after 40 s of warm-up, then sent 150,000 operations/s for 15 s, and ended with `verify` of 4.4 to 5.2 million orders. The runs alternated.

| Commit | Saturated reads/s | History p99, ms | Write p99, ms | `verify`, s | The host delayed the cores by, s |
| --- | --- | --- | --- | --- | --- |
| d454a023 | 247,657; 368,584; 369,109 | 4.3; 3.1; 5.3 | 10.5; 7.4; 12.8 | 15.2; 15.4; 19.0 | 0.4; 0.3; 4.2 |
| 803162ea | 371,876; 348,969; 315,092 | 4.0; 9.7; 4.5 | 9.2; **27.3**; 13.1 | 11.0; 10.9; 11.7 | 0.3; 31; 41 |

The median throughput is 5% lower, and one run missed the write limit. The host disturbed both slower runs of the new commit, and the undisturbed one equals the best old ones. So these runs neither show a loss nor rule out
one of a few percent. No answer was wrong. [A later comparison](three-node-capacity.md) has more runs.
