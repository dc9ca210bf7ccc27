# One health model

## Problem

After [the failover work](failover.md), six components still judged a silent peer by timeouts of their own, and only two of them knew that a process had ended.
A slow machine was recognized only by its event loop delay, which has two faults. It disappears when the work leaves, so the controller had to search, and a machine that
was still slow got its shards back. And it rises with the work that arrives, so the threshold had to be six times the peers' delay, or [the marks spread](stragglers.md). A machine that
loses 45% of its time, among others that lose 10%, stays below that.

## Silence

`PeerState` has the timeouts, and `PeerHealth.assessPeer` adds what the transport knows. Each component still measures its own wait, because one lane or one link can fail alone.

| Component | Before | Now | Reaction |
| --- | --- | --- | --- |
| `ChangeSubscription` | 150 ms | Late, 150 ms | Reads from the next replica |
| `ProducerSet` | 150 ms | Late | Probes the other replicas |
| `RequestDispatcher` | 200 ms; 1 s | Late; silent, 700 ms | Asks who leads; holds new requests |
| `ReplicaRouter` | Its own latency only | Silent | Ranks the node last |
| `Upstream` | 500 ms; 3 s | Silent; down, 3 s | Uses another parent; is disconnected |
| `LeaseTracker`, Raft | 700 ms | Silent | Suspends the lease; grants pre-votes |
| `NodeTracker` | 3.1 s | Down | Marks the node |

A peer whose port refuses connections is silent at once. One that makes progress behind a long task or a large message is only late, so that cheap alternatives are still tried. We did not share
one component's timeout with the others: reads already hedge after 3 ms, and a stream after 150.

## Stalls

`StallProbe` is a thread that wakes up every 5 ms, and counts the wake-ups that it misses by over a millisecond. It has a shorter time slice than the event loops, so their load hardly delays it.

| Signal | Verdict |
| --- | --- |
| Steal time of the kernel | Misses CPU quotas, signals and collector pauses, and is zero for an idle machine |
| The loops' CPU time against their busy time | Netty's wait and its socket handling are one call, and an idle loop yields no sample |
| The sum of the probe's lateness | Misses the part of a stall that overlaps its sleep: 27% for a true 45%, by calculation |
| **Missed wake-ups at fixed times** | Unbiased but for the tolerance. It costs 200 wake-ups per second |

The share is averaged over eight windows of 100 ms. A window counts once however long it lasted, so a single pause moves nothing. The controller checks it every 100 ms instead of 500.

A node's limit is steeper than its speed. Replication and view maintenance stay when leaderships and reads leave, and we count them as half of the work. So a node at half of the median speed can carry nothing more.
