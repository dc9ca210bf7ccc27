# Fresh reads by default

## Problem

A pool is not a session. A default SQLAlchemy pool missed its own last commit in 818 of 1,000 reads, which is the symptom that users come here to cure.
`read_consistency = 'latest'` cured it, but each read asked every shard for its position: five times a page's CPU time, and an error while any shard was down.

## Design

The wait moves from the many reads to the few writes.

1. A commit is acknowledged 1.1 D after its gateway has received a cut that covers it. That includes a write that changes no row, since it may have seen a commit that is in no cut.
2. A gateway asks the controller for its latest cut, which a quorum confirms. A read may use a response whose request was *sent* at most D before the read began.

If a write was acknowledged before a read began, its cut had committed more than D earlier, and so before that request. With D = 0 this needs no clock.
No node keeps a list of holders, so a failed gateway delays nobody. Of the valid responses a read takes the oldest, which the views have most likely applied.
Consecutive page reads that had already arrived share one start time, so a pipeline waits once.

### Changing D and the mode

| Change | Rule | Why it suffices |
| --- | --- | --- |
| A higher D | The controller uses it once it is committed | A writer reads D after it has its covering cut, and metadata precedes cuts. So it knows the D of every response with an earlier cut |
| A lower D | The controller uses it at once, and publishes it after 1.1 times the old one. A new leader counts from its start | Writers wait for the old D until its responses have expired |
| To `session` | The same, with a D of 0. Commits wait while D is positive | |
| To `latest` | The controller waits until no node without the setting has a [serving lease](serving-lease.md), makes one cut from all shards, and only then answers. Reads ask all shards meanwhile | A gateway skips the wait only if it has a lease *after* the commit. So that cut covers every commit that did not wait |

The first plan was to log the mode in every shard and to return it with each commit. The lease needs no change of the write path. It costs a `session` cluster one case:
a gateway that loses its lease during a commit waits for a cut, and reports `08007` if none comes.

## Options

Three nodes had six cores of an idle 32-core AMD EPYC, with 20,000 customers. The modes took turns on one cluster, in random order, in three runs. `bench run` measured 5 s after 3 s
of warm-up, and `pgbench` ran the same mix for 4 s in a closed loop.

| | `session` | No clock: D = 0 | D = 12 ms |
| --- | --- | --- | --- |
| Saturated reads/s, in thousands | 279; 285; 300 | 166; 156; 180 | 314; 267; 325 |
| Order history at 112,000 reads/s, p50 / p99 in ms | 0.5 / 3.2; 0.6 / 3.7; 0.5 / 3.3 | 1.9 / 11; 2.1 / 11; 1.5 / 5.6 | 0.5 / 3.2; 0.5 / 5.2; 0.5 / 3.4 |
| A write at that rate | 3.5 / 7.9; 3.7 / 9.7; 3.4 / 10 | 7.3 / 17; 7.5 / 17; 6.7 / 11 | 20 / 26; 20 / 34; 20 / 29 |
| A pool of 10, thousand operations/s | 26; 27; 27 | 9.7; 10; 12 | 8.2; 8.0; 8.1 |
| A pool of 50 | 64; 53; 60 | 34; 31; 36 | 36; 33; 36 |
| One connection that updates random keys, ms each | 1.4; 1.4; 1.4 | 1.6; 1.4; 1.3 | |

Without a clock the capacity falls to 58%, and the page limit of 10 ms fails in two runs. With the bound, reads cost nothing measurable, but a script that writes in a loop
would be ten times slower. At D = 0 it loses nothing, because its next write used to wait for the same cut.

## Decision

Both forms are one mechanism, and the controller chooses D (`StalenessBoundPolicy`). It is 0 until reads dominate. We first used a fixed 12 ms from there on, and expected small pools
to gain from it. They lost: one operation in 14 is a write, and its 15 ms occupy a connection. So D now grows with the rate of writes, which is what makes views lag.
`staleness_bound_ms` fixes it, and 0 gives the form without a clock.

| Thousand operations/s, on three cores of a busy machine, in turns | `session` | D = 0 | D = 12 ms | Automatic |
| --- | --- | --- | --- | --- |
| A pool of 10 | 11; 32; 25 | 16; 18; 12 | 8.9; 9.0; 8.9 | 20; 17; 20 |
| A pool of 50 | 42; 62; 51 | 34; 47; 33 | 35; 34; 33 | 49; 40; 41 |

The first run of `session` was the first of the mix, with cold code. At 112,000 reads/s the automatic bound is 12 ms by its rule; that case was not measured again.

A write is refused before its commit while the gateway has lost the controller. Otherwise each would commit and then fail with `08007`.

Three local nodes served 2,000 operations a second, through the two that did not lead the controller, when its leader failed. No request failed. The slowest page took 176, 148 and 42 ms after a
kill, and 1,049, 1,040 and 975 ms after a pause. The slowest write took about as long.

## A pipeline waited one and a half times

At half the full load on 24 machines, pages took 53 ms at the median under `latest`, but the unpipelined token reads 23. A read's start was the time of its dispatch. So the reads that arrived
while one waited for its view began a whole wait of their own. A page read that follows another now begins at its arrival (`ArrivalTimes`), and a node keeps its last 256 confirmations instead of five.

| In the simulator, with a view that lags by 300 ms | Mean; p99 of a pipelined read, ms |
| --- | --- |
| From the dispatch | 426; 566 |
| From the arrival | 297; 380 |

With a bound of 0 a node asks only when a read waits for it, so a lone connection gains nothing.

**The write's 135 ms there are mostly not ours to remove.** A write's wait and a later read's wait together cannot be shorter than the commit and the time to visibility, which took 23 and 56 ms under `session`.
The bound only divides that sum. Releasing a write once every gateway has applied its cut would approach it, but makes each write wait for the slowest of them. We did not build that.

## Pools and capacity again

Three nodes had three cores and 10,000 customers, beside four other measurements on a 32-core AMD EPYC. The modes took turns on one cluster. A pool is `pgbench` through one node for 3 s, and the saturated runs had 768 write connections.
The host withheld CPU time in the second and third run.

| Thousands per second (write p50 / p99, ms) | `session` | `latest` |
| --- | --- | --- |
| A pool of 10 | 17.0 (2.0 / 9); 10.2 (3.6 / 13); 15.6 (1.9 / 9) | 10.9 (6.9 / 30); 10.2 (7.7 / 17); 7.7 (9.3 / 22) |
| A pool of 50 | 25.2 (3.5 / 15); 14.4 (7.6 / 25); 23.2 (3.9 / 12) | 19.6 (10 / 20); 16.6 (13 / 27); 15.5 (14 / 30) |
| Saturated reads | 147 (12 / 38); 81 (20 / 72); 82 (19 / 57) | 104 (49 / 93); 121 (42 / 77); 97 (49 / 87) |

Pools keep the write limit of 50 ms. **In the undisturbed run they reach 64% and 78%, and saturation 71%, so the target of 80% is missed**; the other runs range from 49% to 149%, and decide nothing. A closed pool must lose,
because each write occupies a connection until it is visible. Capacity within the limits was not measured.

## What it does not promise

Only acknowledged writes are covered. A table read may see a commit that a later view read on another connection misses, while its writer still waits.
`TransferSimulationTest` had required that of `latest`, and still does on `session` clusters. Scans of tables still ask every shard: [omitting that](small-table-scans.md#one-request-per-lane)
made them miss rows that a keyed read had returned.

## Checks

`FreshReadSimulationTest` reads right after each acknowledgement. Ten bugs are planted against it. The random scenario missed three at first, which
need a switch of the mode, a delayed feed and a read within milliseconds of each other, or a lock; they now have scripted cases. 151 further seeds passed, with 1.9 million checked rows.

`FreshPoolIT` with `-Dpools.reads=100000 -Dpools.rounds=3` paused and killed each of three nodes three times. HikariCP, psycopg and node-postgres had no stale read in 100,039, 100,021 and 176,871.
