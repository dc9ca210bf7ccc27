# Planned stops

## Problem

A rolling restart of eight machines gave a write p99 of 9 s and 310 failed requests. `SIGTERM` had no handler, so each stop cost an
election and the requests in flight. The transfers back to a returned node also aborted open interactive transactions.

## Design

A stopping node reports that it has not caught up, so the existing rules route around it. Telling the controller `down` would be more
exact, but a schema change would then stop waiting for a node that still has sessions.

Its replicas report themselves as not electable in each acknowledgement. Otherwise a successor could hand the shard back to the preferred
leader before the controller's news arrives, and nodes that stop together would hand shards to each other.

Nothing is flushed, so there is still only one recovery path.

## Measurements

`ShutdownSimulationTest` restarts eight nodes under interactive transactions and token reads. No request fails, and the slowest took 87 ms.

The real runs had three shard, two projector and three view processes and the routing benchmark client on five cores of a shared machine,
at 4,000 operations per second with 48 write connections. Each node was stopped as soon as the previous one was ready. The later two runs
of the new build include unrelated changes, and a client that repeats a request after `57P01`.

| Three alternating runs | 0.2.0 | Graceful |
| --- | --- | --- |
| Failed requests | 48, 48, 48 | 13 (`57P01`, not repeated), 0, 4 (timeouts) |
| Worst write p99 of a second at the first stop, whose successors are warm | 877, 897, 791 ms | 90, 73, 101 ms |
| The same over the whole run | 3.4, 2.2, 3.0 s | 2.3, 0.6, **9.7 s** |

## What remains

**Elections were not the main cause of the long tail.** A node was ready 4 to 10 s after its start, long before it had its
leaderships back. The third stop then moved nearly all shards to two processes that had hardly run the leader's code; their compiler threads
used as much CPU as their event loops. With 30 s between ready and the next stop, one run over the shard nodes had no error and a worst
second of 0.6 s. The manual now says to wait. Handing shards over one at a time was not built.

In the 9.7 s run the machine's load average reached 40. Writes kept completing, with medians of 0.1 to 1.8 s. The client served its queues in
shard order, which would starve the last shards, but 768 write connections on three cores still gave 5.5 s, against 2.5 s with 48. We lost that run's
node logs, so we looked for a stalled shard in the simulator instead. Over 40 seeds with network delays of up to 5 to 200 ms, the slowest request took
9 to 22 times the largest delay. Three seeds, all above 180 ms, had a transaction that outlasted the 0.5 s wait and got `40001`.

## A later measurement

Three nodes of 1g were restarted nine times in each run, each as soon as the previous one was ready, on a shared machine.

| Load | Slowest write | Errors |
| --- | --- | --- |
| 24 writers on all cores | 0.5 s | None |
| The benchmark at 4,000 operations per second with 48 write connections, sharing four cores with the nodes | 2.5 s | None |
| The same with 768 write connections | 10.9 s | One `40001`, and one connection that a stopping node closed (`08006`) |

So the stall still occurs with many connections on busy cores. The benchmark's times include its own queue; in that run the slowest write of six
separate sessions on the other nodes took 2.8 s. The delay grows with the load on the cores, which fits the cause above, but these runs were not profiled and nothing was changed.

## A profile, and why the stall stays

We repeated the run with 768 write connections, and read each thread's `schedstat` every second. The machine's load average was 28 to 67.
The table has the slowest write of six separate sessions, and of the benchmark. No run reached 10 s.

| Cores; loops per node | At the first stop, whose successors are warm | At later stops | The benchmark |
| --- | --- | --- | --- |
| 4; 1 | 0.26 s | 1.8 s | 2.4 s |
| 4; 4 | 0.69 s | 3.2 s | 4.9 s |
| 4; 4, with `--route` | 0.75 s | 3.6 s | 3.9 s |
| 3; 1 | 0.46 s | 2.3 s | 2.9 s |
| 3; 1, with [longer slices for clients](../bugs/disks-and-network/clients-starve-during-catch-up.md) | 0.29 s | 3.0 s | 3.9 s |

The first stop closes as many connections as the others, so the cold successor makes the difference. In the seconds after a later stop, its compiler
threads took 0.4 to 1 core, and its event loops were runnable without a core for 30 to 80% of the time. The longer slices did not help.

A node is ready once its replicas have caught up, and gets leaderships only from then on. `RollingRestartSimulationTest` shows this as an expected failure:
the node leads none of 24 shards when it is ready, and 13 after the next stop. With 15 s between the two, the same check passes.

No remedy was built, because each breaks something else:

- Delaying `/health/ready` until the leaderships are back contradicts its documented meaning. Under load it would also keep a node that can serve
  out of its load balancer for 20 s or more.
- Handing shards over one at a time does not fit in the 5 s of a shutdown.
- Giving all shards to the node that has run longest overloads that one, which is also the next to stop.
- A lower priority for the compiler [prolongs the slow period](tail-latency.md), and [the AOT cache](warm-up.md#the-compiler) holds no compiled code.
