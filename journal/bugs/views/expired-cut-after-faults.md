# A plain view read got 72000 after faults

**Found by** `ClusterSimulationTest`, in 3 of 2,000 fresh seeds, once it no longer accepted `72000` for every statement.
Seeds 2100696, 2101349 and 2101676 replay it on commit 040e5047.

**Symptom.** `SELECT * FROM product_sales` failed because a partition "no longer has" its cut. No answer was wrong.

**Cause.** All three reads had several pages. Between two of them, the replicas that held the pinned cut restarted, or one restarted while
the other's answer was lost. A statement starts again at a newer cut unless it has produced output, and any page counted as output, even an empty one.
The seeds had tiny pages. With the default ones, a filter over more than 4,096 stored rows has the same effect.

**Fix.** `Pager` holds the pages of a result until it is complete or exceeds 128 KiB, at which size the connection would have sent them.

**Cost.** One more copy of the first pages of a result with several pages.

**What remains.** Rows that the client has received cannot be taken back, and a restarted replica has no old cuts. So a larger result still fails
when all replicas with its cut restart, as a cursor does. The manual had promised the cut for 60 minutes without that exception, so this is an open bug.
No option below was built, because none is both small and safe.

| Option | Why not |
| --- | --- |
| Continue after the last key at a newer cut | The result would mix two cuts, which is a wrong answer |
| Read again at a newer cut, and skip the sent rows if their hash is equal | It fails whenever one of them has changed, as in the test. A cursor or transaction must keep its cut anyway |
| Hold the whole result before sending it | Results have no size limit, but a session's memory has. It does not help a transaction's next query |
| Store pinned versions in checkpoints | It needs a new format, and a durable pin, so an fsync, before the first page of each such read |
| Compute the remaining rows from the tables at that cut | Every paged read would have to pin all shards, and the executor would have to run the view's whole query, and reproduce the index's order even among equal keys |

**Test.** `PagedReadSimulationTest`, in which `largeResultKeepsItsCut` is the expected failure.
