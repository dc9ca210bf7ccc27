# Consensus: our own Raft core and one shared log

## Problem

A node hosts 64 shard replicas and the controller. The whole cluster may spend about 100 us of CPU per write, of which replication
should take about 10. It must also run in a deterministic simulator and follow the restart rule (restart-rule.md).

## Libraries

Three JVMs on 16 virtual cores, 64 groups, 200-byte entries, fsync on, 150,000 entries/s offered, one run of 8 to 10 s each.

| Option | Achieved/s | CPU per entry | Why not |
| --- | --- | --- | --- |
| Ratis 3.3.1 | 54,100 | 275 us | No shared log; its own threads and clock |
| SOFAJRaft 1.4.1 with a shared log | 147,900 | 89 us | About 1,000 threads; cannot be simulated |
| MicroRaft 0.9 on our event loop | 150,000 | 11.8 us | Keeps the log on the heap; never refills an empty follower under the same leader |
| Bare replication without Raft, as a lower bound | 150,000 | 9.0 us | |

A MicroRaft fork would have replaced its log, rejection handling and snapshots, so we wrote the core, following the Raft thesis.

## Design choices

- Heartbeats are ordinary empty appends. All groups tick together, so a link carries 20 messages a second when idle and the log is
  not synced. A separate node-level liveness protocol would have saved only the encoding of those records.
- Timeouts count ticks, and a follower answers a heartbeat without waiting for its disk. In simulation, fsyncs of up to 2 s cause no election.
- Snapshots and leaderless copies are pulled by the receiver. One mechanism then serves a lagging follower, a lost state store and a
  group without a leader.
- The fsync runs off the loop. That costs two thread wake-ups per round, but a slow disk cannot delay reads or heartbeats.

## Pacing

We expected group commit alone to batch enough. It does not on a fast disk: the cluster used about two cores at 20,000 entries/s and
only 2.6 at 150,000, so nearly all the cost is per round. `FlushPacer` spaces the rounds by an interval that grows with the entry rate.
A fixed interval would slow down a single client that writes in a loop.

`ReplicationBenchmark`, three replicas in one JVM, load generator included, on a busy 32-core virtual machine, one 8 s run each:

| Longest interval | 20,000/s: CPU per entry | Mean latency | 150,000/s: CPU per entry | Mean latency |
| --- | --- | --- | --- | --- |
| None (two runs) | 106, 110 us | 1.6, 2.2 ms | 17.1, 17.0 us | 4.8, 3.3 ms |
| 2 ms | 69 us | 2.6 ms | 13.5 us | 3.8 ms |
| 3.4 ms | 55 us | 3.6 ms | 12.6 us | 5.2 ms |

We chose 3 ms; [write-rounds.md](write-rounds.md) later replaced this pacer. Without pacing, 600,000 entries/s cost 5.6 us each. A first attempt gained under 10%, because the end of one fsync still
started the next at once.
