# Slow machines

## Problem

On 64 servers, one machine with six busy loops raised everyone's p99: a shard node that of writes from 68 to 114 ms, and a
projector that of token reads from 71 to 90 ms. Leaderships never moved, and a subscriber left a projector only once it was
three cuts behind. Every figure below is one run on two-core machines.

## The signal

CPU use says little, because batching adapts: a shard node uses 38% at half of its load and 45% at all of it. Commit latency
disappears once a node leads nothing. We time a task through the event loops every 50 ms instead (`LoopDelayProbe`).

| Mean delay, ms | Median machine | Slowest healthy machine | Six busy loops |
| --- | --- | --- | --- |
| Shard node | 1.6 | 7.2 | 32; on a fast machine 0.7 to 2.4, and no harm |
| Projector | 0.3 | 0.9 | 10 to 12 |
| View node | 0.5 | 1.1 | 3 to 5 |

## What moving gains and costs

| Cluster and rule | Result |
| --- | --- |
| 21 shard nodes; a shard, a projector and a view node slow | Marked within 4 s. After 10 s, write and token read p99 were back at 56 and 75 ms. In those 10 s they were 2.1 s and 202 ms; clients refresh their routes only every 5 s |
| The same; slow at 3 times the peers' recent peaks | Three healthy nodes were marked at 626,000 reads/s, and each move raised the peaks that the next detection compared with. The rule is now 6 times their current delay |
| Two shards on three nodes, 2,350 writes/s each | The shard moved to the node that had never led. Write p99 stayed at 7 to 9 s for 40 s, probably from uncompiled code |
| Four shards on four nodes, one of them lost | The node with two shards had a write p99 of 124 to 145 ms. **So we wrongly expected a second shard to be harmless** |
| 64 shards on 64 nodes, with 22 times the products | Whenever load began, the marks spread to between 4 and 15 shard nodes. Write p99 was 1.6 s at 60% of the load, against 86 ms after a slower ramp with fewer marks, and fell to 379 ms at the full load once the marks had ended. A new leader also starts without cached references |
| Three dedicated controllers among 874 nodes | One and then two were marked, presumably the leader and its successor, since followers and gateways are idle. Views stalled for over 3 s at about that time |
| Three nodes, restarted under load | One was marked while its code was compiled, and led nothing for 95 s |

## Decision

Streams and reads leave a slow node at once, since that is cheap. Leaderships move only to nodes that stay below 1.5 times the
mean, so never where each leads one. Dedicated controllers and nodes in their first minute are not compared. These three
restrictions followed the last large run, and **only the simulator has tested them**; without that run's server logs, the
moves are a likely cause of its write latency and not a proven one.

Subscribing to both projector twins would also hide pauses too short to detect, which we suspect behind token read spikes of
150 to 200 ms on 64 servers. It doubles the exchange messages, already about half of a projector's CPU, so we did not build it.
