# How a client chooses a replica

## Problem

163 four-core machines served the full load with a read p99 of 9 s, while token reads on other connections had 332 ms.
Each client thread used one replica per partition, however slow. One seller also takes 60% of the dashboard reads, so
its partition had several times the mean load.

## Options

| Option | Result |
| --- | --- |
| One fixed replica | The p99 above; 4.2 s on 64 servers at 450,000 reads/s |
| Hedging in the client | Not built: a blocking JDBC call cannot be abandoned |
| Up to three replicas, each batch to the next responsive one; hot keys to any node | 59 ms on 64 servers at 459,000 reads/s, with a newer server and another layout |
| The same, but keeping to one replica while it is responsive | No gain shown on 291 servers ([scale-out.md](scale-out.md)), where the data and the cut interval changed too |

A replica is responsive unless its estimate exceeds twice the best one plus 2 ms. Always taking the fastest would send
all clients to the same node. The estimate is a moving average that decays while the node is unused, so a slow node is
tried again after a second or two, and it is never below the age of an unanswered read, so a paused node is avoided
before it answers.

The driver keeps to one replica, which needs the fewest sockets. The benchmark does the same so that it measures the
driver's policy, except that it alternates when a partition has at most three replicas, because a few generators would
otherwise load them unevenly. Each figure is one run; the policies were not alternated on one build.
