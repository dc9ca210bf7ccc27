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
when all replicas with its cut restart, as a cursor does. Storing pinned versions in checkpoints would need a new format, and would not help after a power loss.

**Test.** `PagedReadSimulationTest`.
