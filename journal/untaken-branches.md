# A write computed values that its shard did not use

**Found by** independent model testers of SQL.

**Symptom.** `ON CONFLICT DO UPDATE SET v = nextval(...)` advanced the sequence without a conflict. In `RETURNING` and in an update of the primary key,
an untaken branch did so too, or failed in its subquery.

**Cause.** The gateway computes subqueries and sequence values, but only the shard saw the row that selects the branch.

**Fix.** From feature version 2, for a write of one named row, `BranchGuards` turns each such value into a subquery over that row, filtered by the
conditions that lead to it. The write therefore locks before it reads, like any other with a subquery. The shard still selects the branch, and fails
with `40001` if it needs a skipped value, so a wrong prediction cannot store a null. Only the first 32 values of a clause are guarded.

**Cost.** Such a statement takes a lock and a read before its write.

**Undone in part.** That first included an upsert with only `nextval` or `current_setting` in its `DO UPDATE`. An independent model tester's concurrent batches
of those deadlocked: 2 succeeded in 4 s, instead of 1,621. A gap in a sequence is the lesser harm, so an upsert is guarded only if it locks first anyway.
`PerKeyAtomicitySimulationTest.upsertWithASequenceValueTakesNoLockBeforeItsCommit` shows it.

**Test.** Six rows of `sql-differences.csv`, and the table `drafts` in `edge-cases.sql`.

**Not fixed.** Writes of several rows, which keep three expected failures. They cannot always lock first, so a prediction could turn a gap in a sequence
into a partial commit, as [an earlier attempt](branch-made-bulk-write.md) did. A subquery's error could instead be sent to the shard as a parameter. That
was not built: a failed scan ends the gateway's whole execution, not one subquery.
