# A write computes values that its shard does not use

**Found by** independent model testers of SQL.

**Symptom.** `ON CONFLICT DO UPDATE SET v = nextval(...)` advanced the sequence without a conflict. In `RETURNING` and in an update of the primary key,
an untaken branch did so too, or failed in its subquery.

**Cause.** The gateway computes subqueries and sequence values, but only the shard saw the row that selects the branch.

**Failed attempt.** The commit "Skip the untaken branches of a write of one row" turned each such value into a subquery over the stored row, filtered by the
conditions that lead to it. The write therefore locked and read first. An independent model tester showed that this hidden read was worse than the bug, so it was undone:

- Concurrent batches of upserts with `nextval` deadlocked: 2 succeeded in 4 s, instead of 1,621.
- It counted as a copy of data, so a later bulk write committed unrelated writes.
- It failed above `READ COMMITTED` and without a controller, through [an older bug](nested-keyed-subquery.md), and evaluated conditions on other rows.

**Partial fix.** None of these adds a hidden read to an upsert.

- The gateway sends the first two rows of a scalar subquery that the shard may skip, and the shard fails for the second only if it uses the value. Other errors of the subquery still fail the write.
- An `UPDATE` or `DELETE` with a side effect in a branch already read each row, so the gateway now evaluates the whole conditional. The price is `40001` if one of its columns changes concurrently and the
  statement has too many values to lock first. Under `per_key`, that can end a bulk write after a partial commit, as any session function that reads the row can.
- `ON CONFLICT` and the branches of `RETURNING` refuse side effects other than `nextval`. Refusing that too would break upserts that work, to avoid a gap that sequences never promise to avoid.

**Test.** The rows of `sql-differences.csv`. `PerKeyAtomicitySimulationTest.upsertWithASequenceValueTakesNoLockBeforeItsCommit` guards against the deadlock.

**Other designs.** Writes of several rows cannot always lock first, so a prediction could turn a gap in a sequence
into a partial commit, as [an earlier attempt](../transactions/branch-made-bulk-write.md) did. Any error of a subquery could be sent to the shard as a parameter. That
was not built: a failed scan ends the gateway's whole execution, not one subquery.
