# A write that scans got 72000

**Found by** `FeatureSimulationTest`, in 1 of 2,000 fresh seeds. Seed 3300782 replays it on commit 87352179.

**Symptom.** An `UPDATE ... FROM` failed after 1.3 s, because a shard no longer had the state that it scanned. Nothing was written.

**Cause.** The replica on the statement's node had just installed a snapshot past that state, and the two others refused it as expired too.
The seed retains at most 128 KiB of log. A query starts again at a newer cut in this case, but `StatementRetries` excluded writes.
On real processes, an `UPDATE` with a subquery over a view failed alike when the view's replica restarted.

**Fix.** A write starts again if it has sent no row to a shard, as it already did for a stale plan. It first releases the locks that it took to read.
A write after uncommitted DDL is excluded: it may commit that DDL early, and a retry would hide a `72000` of the DDL's row checks.

**Cost.** Such a write can skip sequence values, and takes up to `lockstep.wait_timeout` longer to fail if every cut expires.

**What remains.** A write that has sent rows [still fails](../views/expired-cut-after-faults.md).

**Tests.** `ExpiredWriteSourceSimulationTest` for tables, `PagedReadSimulationTest` for views.
