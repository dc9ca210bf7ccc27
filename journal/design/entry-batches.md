# Entry batches: from a proposal to the projector

## Problem

Raft, the log, the change streams, the cuts and the peer transport cost 40 to 70 us per write here. A round carries about one entry
per group, so each entry paid for two appends, two acknowledgements and about ten passes over a group whose objects had left the CPU cache.

All runs used three nodes on one 8-core virtual machine, 20,000 customers and the standard mix. The machine's speed varied by a third
between minutes, so compare each stage with the views in the same profile. Times are us per write, summed over all nodes.

## Shared positions

| Option | Result |
| --- | --- |
| One Raft group per leader and replica set | Not built. Shards move and change leaders one by one, so groups would have to split and merge under the restart rule, and tokens and cuts name the indexes of shards |
| **One position per link** | Each group keeps its log. A batch number stands for the group positions in that batch, which only the sender remembers |
| Followers infer a commit from the leader's fsync | Not built. It would save one hop of each cut, but no packet, because reports, streams and cuts travel with the round's responses. A delayed notice from a leader that has since lost its disk would commit a lost entry |

An entry in a batch is a short form of an append, and the acknowledgement is a short form of its response. A follower refuses whatever does
not simply extend a verified log, and the leader then uses appends, so elections, recovery and conflicts did not change. Batches carry no
commit index: followers apply once per heartbeat. The frames of the log became its cache (`LogTail`), and the disk format is unchanged.

One loop per node, saturated, four alternating pairs. The newer build also had flat streams and reports, and a new future type in the gateway.

| Stage | Before | After |
| --- | --- | --- |
| Raft and the log | 16.7; 18.1; 17.7; 10.3 | 6.7; 13.6; 7.1; 8.8 |
| Change streams | 3.4; 3.8; 4.0; 2.7 | 1.8; 2.9; 1.8; 2.0 |
| Encoding and decoding all peer messages | 16.0; 13.1; 14.9; 9.0 | 8.3; 13.2; 6.5; 8.0 |
| Fsyncs, unchanged | 19.7; 13.1; 17.8; 10.2 | 13.2; 18.1; 12.2; 13.2 |
| Views, unchanged | 186; 138; 174; 129 | 144; 160; 131; 140 |

Relative to the views, Raft fell by 38%, streams by 34% and the codec by 26%. Batches and the log's tail without the other changes gave
10.5, 2.9 and 11.2 beside views of 190, in one run. With `--shards 3` on a later build, Raft and streams took 3.8% of the views' time against 7.1%
with 64 shards (one run each). So **64 groups still cost about 3 us per write more than three**.

A follower copies each entry into its log, instead of writing the batch as it is. It must skip refused entries, and all checksums and copies of the log
take under 0.5 us. A stream keeps one array per payload: a range would let a slow subscription retain whole batches that it does not count.

**Wrong guesses.** We expected the JIT to remove the short-lived `EntryView`s and a record per stream range; they were 430 bytes per write until
they were reused. The planted bug "acknowledge before fsync" went undetected once batches had an acknowledgement of their own, which showed
that [its check was too weak](simulator.md#planted-bugs). Deleting a segment moved the index of every group at once, which a stall probe found; the index is now in chunks.

20,000 Raft seeds and 1,500 cluster seeds passed.

## The peer transport

A connection used to carry one direction, so the kernel answered each frame with a packet that held only the acknowledgement. The two links between a pair
of loops now share one connection, and plaintext frames skip Netty's buffers. Two loops per node, alternating:

| | Before | After |
| --- | --- | --- |
| Acknowledgements sent while reading, those to clients included | 4.8; 4.4; 4.0 | 2.5; 2.3 |
| Sending frames | 9.9; 9.1; 7.9 | 7.4; 7.3 |
| Views | 118; 112; 107 | 120; 115 |
| Write p99 in ms at 60% of that run's saturation | 17; 20; 17 | 22; 26, then 17; 17; 15 without alternation |

Nine in ten packets now carry data. Delayed acknowledgements could stall a sender of small frames, so the receiver requests one after four unanswered frames,
which gives back about 0.5 us. That is a precaution: neither 20,000 samples of the sockets nor a test program showed such a stall. We measured only on loopback.

## What did not help

Settings changed every 2 s within a run, through all combinations, with two loops per node. Cells are trimmed means over the windows.

| Change | CPU per fsync, us | Write p99, ms |
| --- | --- | --- |
| `O_DIRECT` | 239 to 225 | 16.0 to 16.8 |
| A thread of its own for the fsync | 237 to 226 | 16.1 to 16.7 |

Fsyncs are 4% of all CPU, so each would gain 0.2%. Without the wait for the peers' entries, a node synced 28% more often for 0.2 ms less latency.

| Rounds | Saturated reads/s | Write; token read p99 there, ms | Cores at 72% of that rate | Write; token read p99 there, ms |
| --- | ---: | --- | ---: | --- |
| **3 ms** | 270,000 | 23.9; 24.1 | 4.98 | 15.7; 15.0 |
| 4.5 ms | 270,000 | 25.5; 26.6 | 4.94 | 16.4; 15.2 |
| 6 ms | 272,000 | 26.1; 27.7 | 4.83 | 17.4; 16.5 |

A shorter run had suggested 8% more throughput at 7 ms, which this one did not confirm.

## Where a write waits

Means in ms from `lockstep_write_stage_seconds`, with rounds of 3 ms:

| Load | First proposal to round | Commit | Commit to cut | Cut's commit and delivery | Projection | Apply |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 72% | 2.3 | 2.0 | 1.9 | 2.8 | 0.8 | 0.9 |
| Saturated | 2.4 | 3.5 | 2.2 | 5.0 | 1.5 | 2.6 |

Pacing (`PacingPolicy`) is a quarter to two fifths of the sum, and an fsync takes 0.6 ms; most of the rest is waiting for busy event loops. The tail is preemption. In one minute a
probe found 1,300 tasks of over 2.5 ms on the six loops. They averaged 3.8 ms, one tick of the kernel, and were on the CPU for a fifth of that.

**The limits do not hold at 85% of saturation in every run.** Three runs of 15 s gave write and token read p99s of 24.7 and 24.7, 31.1 and 31.4, and 19.2 and 16.9 ms.
Page p99 was 0.8 to 2.3 s in them. The client had only two cores, and we did not find out on which side those reads queued.
