# Admission against logged dependencies

## Problem

No cut may hold a write without what its session wrote or read before (P6). There are two ways to get that.

- **Admission.** The gateway sends the commit only once a cut covers the session's positions on other shards. Back-to-back
  writes pay for two Raft commits each: their own and the cut's.
- **Logged dependencies.** The entry records those positions and commits at once. Leaders report the dependencies of their
  uncovered entries, and the cut maker lowers each shard to before its first entry with an uncovered dependency, until
  nothing changes. Replicas store them with their state, so that a new leader can report them.

Commit 3c4239e builds the second behind `-Dlockstep.logDependencies=true`, and 2f0a141 removes it. It passed the 40
simulator seeds of CI, P6 included. It logs session dependencies only; references to new parent rows still wait for a cut.

## Measurements

Three nodes with one core and one event loop each, on a heavily shared virtual machine; 4,000 customers. The design was
switched in the running cluster, three times alternately, for 4 s per pgbench cell and 8 s for the standard mix. The JIT
compiler was still busy in the first pair.

| Workload | Admission | Logged dependencies |
| --- | --- | --- |
| One connection inserts under random keys, per second | 192; 217; 275 | 216; 406; 473 |
| 32 such connections | 2,907; 4,440; 4,164 | 3,619; 5,644; 6,649 |
| Pool of 32, one page read per write, operations/s | 5,260; 6,739; 6,327 | 5,904; 7,125; 8,650 |
| Pool of 32, 13 page reads per write | 12,317; 17,068; 16,632 | 13,488; 16,862; 17,487 |
| Standard mix at 20,000 operations/s: median write, ms | 23.2; 5.9; 5.1 | 8.5; 5.4; 4.8 |
| The same: median token read, ms | 18.8; 6.8; 5.2 | 9.3; 5.9; 5.2 |
| The same: cores used | 2.69; 2.31; 2.32 | 2.44; 2.41; 2.39 |
| **One shard of 64 stalled: the other shards' writes that reach a view** | **All** | **94 of 7,753** |

The last row is one virtual second of `StalledShardSimulationTest`. The shard acknowledges one write and stops before its
report arrives, and that session goes on writing. Its next entry is held, and so is everything behind it in that shard's
log. Those entries' sessions then write to further shards, and within about a hundred writes every view has stopped. The
entries are acknowledged, so they cannot be dropped either.

## Decision

Admission stays. Logged dependencies give a loop of writes up to 1.9 times the rate, but nothing measurable to the
standard mix or to a pool that mostly reads, whose reads wait for the cut anyway. In exchange, one shard can stop all views.

## The hybrid that we did not build

An acknowledged position is committed, so the controller could raise a cut to include a dependency instead of holding its
dependent. We first thought that this removes the stall for free. It does not, because closure is transitive: raising shard B
to index 9 includes other sessions' entries up to 9, whose dependencies only B knows.

So every reply would have to carry its shard's uncovered dependencies, and the session's next entry would have to log them
all, with their terms. Under load that approaches one position per shard in every reply and entry. The positions could not
come from a token, which a client can forge, so pools would still need admission. A forced recovery would have to invalidate
the stored ones. And a raised cut stops every view if the projectors never received those entries. Its gain is at most the
right-hand column, so it would serve write loops only. Those can already skip admission with `per_key` batches or
`SET lockstep.session = ''`.
