# A gateway beside the application

## Problem

Only the JDBC driver routes. A node with just the gateway role does the same for any driver, but it needed an id and a data directory, stayed in the
metadata forever, and counted as a server. `SidecarSimulationTest` starts 200 of them beside three servers, 20 a second, each silent for its first
400 ms as a new JVM is, and stops each after 4 s.

| Step | Slowest `CREATE TABLE` |
| --- | --- |
| DDL waits for every registered node, and sidecars are leaves | 10,003 ms: until no more started |
| It skips those that joined with its cut; sidecars may be relays | 2,549 ms |
| It skips those, and sidecars are leaves of two servers | 809 ms |

## Decision

A sidecar is a member of the cluster with a random id, which the controller forgets when it ends. It never relays, and does not count in the pacing of cuts:
100 of them would have raised the interval from 3 to 25 ms. The controller numbers the sidecars, because process ids have room for only 21,474 nodes, and
300 random ids would probably collide, so that `pg_terminate_backend` ended two sessions.

A sidecar that falls silent stays registered for 60 s, whatever the dead-node timeout. Its advisory locks end with its registration, and it needs 20 s to
end the sessions that hold them.

## Result

Three one-loop nodes shared two cores, with three partitions of two replicas, and 192 connections read without pipelining. Each figure is one run on a busy
machine, without network delay. The client's core limited the saturated rate.

| Servers' loop time per read | To any node | Through one sidecar |
| --- | --- | --- |
| At 30,000 reads/s | 30.1 us | 13.2 us |
| At about 80,000 reads/s | 17.9 us | 6.8 us |

A routing, pipelining client costs 7 us. The sidecar's own loop took 17 us per read, in a run of 45,000 reads/s. It started in 4.3 s, and its resident
memory grew from 200 to 310 MB.

## Not built

- A proxy that is no member and speaks SQL to the nodes would need no cluster secret. It would repeat the routing, the tokens and the session state, and
  could not share one frame among connections.
- DDL still waits for the lease of a sidecar that has crashed, for up to 4 s. A refused connection does not prove that the process has ended.
- The remaining 809 ms are sidecars that joined just before a step of the statement. They could be denied a lease until the controller has heard from them.
