# The network is the bottleneck: fewer packets, and a controller on the fastest links

## The problem, and how we knew

On 24 machines, 2716340f held no limit, like d454a023 before it ([the table](time-table.md)). A quarter of the cores idled and no event loop was over 60% busy. Yet at the full load a Raft commit among three machines that lost
under 6% of their CPU time took 25 to 30 ms, where a round trip takes 1.8 ms and an fsync 0.2. On the one trio without projectors it took 11. `SELECT 1` took 20 ms.

These machines send every packet through a tunnel with one thread. At half the load it was 70 to 90% busy on the machines that were not stalled, with about 30,000 packets/s and 130 MB/s out. TCP's own estimate of the round trip between
peers was 9 to 16 ms on the busiest links, with congestion windows of over 140 packets, so TCP was not what held them back. Virtual machines of users have packet limits too. **The queue is in front of the process, so no measure of CPU time or loop delay shows it.**

Clients caused about half of the packets. A temporary counter of each frame's first message divided the rest, in thousands per second at half the load:

| Entries to projectors | Raft | Frames to views | Remote calls | Leader queries | Reports and cuts |
| --- | --- | --- | --- | --- | --- |
| 87 to 97 | 31 | 20 | 15 | 6 | 8 |

The first is a product: 48 shard lanes, 10 projector nodes, 1.3 workers on each, and 140 commits a second.

## What we built

| Change | By itself |
| --- | --- |
| **One link per projector node.** A lane's entries for all workers share a frame, which the first worker's loop distributes (`SharedLinkMessage`) | Switched off in turns of 10 s at the full load, four turns each: 31,000 frames/s of entries against 65,000, and 1.20 million packets/s against 1.30. Write p50 16 to 20 ms against 19 to 24; token read p50 37 to 50 against 38 to 60 |
| **One shard lane per eight loops** in a cluster of over six nodes | A data directory fixes it, so it could not alternate. Raft frames fell from 31,000 to 22,000 a second although rounds became more frequent. The lane's loop serves no clients, and is 23 to 44% busy at the full load |
| **Rounds of a quarter of the commit time**, from 3 to 12 ms | See below. It does nothing while commits take under 12 ms, as in the trial, where switching it off changed nothing. In the last run rounds took 5 to 11 ms, and we did not compare |
| **The controller follows the link delay** (`ControllerPlanner`) | Not alternated. At the full load a cut committed in 9 and 25 ms on two clusters, against 9 and 46 for the median shard. Before, it took 53 to 55 against 30 to 38. Its first rule [changed the leader every minute or two](health-model.md#the-controllers-moves) |

Fixed intervals alternated in turns of 10 s at half the load, when commits took 10 to 25 ms. Each cell is the range of six turns, in which the hosts stole 21 to 45 cores:

| Round; cut interval, ms | Frames/s, thousands | Packets/s, millions | Write p50, ms | Token read p50, ms | `SELECT 1` p50, ms |
| --- | --- | --- | --- | --- | --- |
| 3; 6 | 153 to 211 | 1.11 to 1.25 | 27 to 46 | 56 to 131 | 8.9 to 14.2 |
| 6; 9 | 126 to 156 | 1.00 to 1.13 | 27 to 75 | 48 to 109 | 7.7 to 14.8 |
| 10; 12 | 108 to 131 | 0.97 to 1.05 | 26 to 47 | 42 to 67 | 7.4 to 14.4 |

So on a congested network longer rounds cost a write nothing and save a third of the frames. At the full load the latencies showed no difference through the noise. On a fast network they would add 3.5 ms to each write, which is why the interval follows the commit time.
Three nodes keep their rate, since they send few packets.

One lane halves what a write-only load can reach on a node of 8 to 15 cores, by our estimate to 20,000 led writes/s. The full load needs 6,250.

## What we did not build

| Option | Why not |
| --- | --- |
| A loop and a log of its own for the controller | This was the plan. But its loop was 20 to 35% busy and waited 0.25 ms for each turn on a core, of a commit of 50 ms. The cut's time was the voters' links, and a further log adds packets |
| One report per node instead of per lane | We estimated 16,000 reports a second at the leader, and counted 5,400 |
| Followers publish a cut once they have stored it | It saves two of the eight times that a report and its cut cross a link. But [the restart rule](restart-rule.md) validates acknowledgements on the leader, and would need a new proof |
| Cuts published before their commit | Halves `report`, but a failover could revoke a cut that projectors have computed |
| Pinning the loops | Loops wait for a core while others idle, because this kernel packs threads. Pinned in alternate turns, they waited for 26 to 34 cores' worth of time against 29 to 41, and no latency changed beyond the noise |

**Wrong guess.** Nodes 0, 1 and 2 were slow together, and so were 12, 13 and 14, so we took adjacent ids for one host. The stolen time of adjacent nodes was in fact not correlated. Where a quarter of the machines are slow, one trio in six has two of them.

## The trial without spans

The defaults without spans had not run on 24 machines. The question was which of these brings the full load within the limits: fewer projector partitions, a longer cut interval, another congestion control, pinned loops, or fewer client packets.
One machine has neither the tunnels nor the stolen time, so it took 24 servers of eight cores and 32 generators, at 3d797816, with 3.75 million products and 28 to 90 million orders. The round trip was 1.5 ms, so the limits were 34 ms for pages and 49 for writes and token reads.

**None of them does.** With the defaults, 2.015 million reads/s and the writes ran for two minutes without an error, but `SELECT 1` alone took 13 ms, and 62 at its p99. Each cell is the range over the last 5 s of turns of 10 s. Variants in one block alternated.
Three generators that were starved in the second block are left out of it.

| Full load; ms | Turns | Write p50 | Token read p50 | `SELECT 1` p50 | Frames/s, thousands | Packets/s, millions |
| --- | --- | --- | --- | --- | --- | --- |
| **8 projector partitions**, BBR | 3 | 37 to 44 | 95 to 116 | 11.8 to 12.8 | 170 to 172 | 1.33 to 1.36 |
| CUBIC on all sockets of the nodes | 3 | 36 to 41 | 90 to 104 | 11.6 to 13.3 | 175 to 182 | 1.37 to 1.40 |
| Pinned loops | 3 | 42 to 51 | 108 to 116 | 12.9 to 16.0 | 166 to 170 | 1.35 to 1.39 |
| Both | 3 | 40 to 48 | 101 to 124 | 12.7 to 15.0 | 164 to 171 | 1.36 to 1.39 |
| **4 projector partitions**, cuts every 6 ms | 2 | 33, 35 | 77, 88 | 10.2, 12.3 | 109, 113 | 1.17, 1.24 |
| Cuts every 12 ms | 2 | 29, 36 | 70, 88 | 6.9, 9.2 | 94, 103 | 1.18, 1.19 |

| Half of the load; ms | Write p50 | Token read p50 | Each exchange | Frames/s, thousands |
| --- | --- | --- | --- | --- |
| 8 projector partitions | 19, 19 | 49, 51 | 8.7, 9.1 | 233, 232 |
| 4, cuts every 6 ms | 17, 20 | 39, 39 | 8.0, 8.4 | 139, 126 |
| 4, cuts every 12 ms | 15, 17 | 38, 44 | 5.7, 6.7 | 117, 111 |

The sums of frames and packets in the rows with 8 partitions lack one server, so they are about 5% too low.

- **Four partitions are now the default on 24 nodes** ([the rule](partition-counts.md)). They take a fifth off the median token read and over a third off the frames, and did not improve its p99 at half of the load (80 against 79 ms).
  A change of the count is a rebuild of three minutes, so the two counts ran one after the other and **did not alternate**; the second had more data and more stolen time. **The price is the load:** 28 million orders took 52 s instead of 34, in one run each.
  We did not try two partitions, because the busiest loop of four already uses 50 to 63% of a core.
- **The cut interval stays.** A cut every 12 ms gives back in `report` what it saves in the exchanges, and on a fast network it would add 3 ms to every token read.
- **A third of the read packets** (two threads that collect for 10 ms, in one step of 30 s) left `SELECT 1` at 12 ms and raised the page p50 from 16 to 20. Writes make most of the clients' packets: a request, a response, and the client's delayed acknowledgement.
- **Wrong guess:** BBR's pacing and its periods with a window of four packets. Fewer than 400 of 700,000 packets a second were retransmitted, and CUBIC changed nothing.

Every packet passes two single threads outside the node, which used 81% and 67% of a core on one server. With four partitions, writes had a p99 of seconds: five machines had inherited the shards of slow ones, and led 9,000 to 11,000 writes/s each.
We infer that the 1,056 connections to each were too few, and doubled them for the next run.
