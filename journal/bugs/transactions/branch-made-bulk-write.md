# A subquery in a branch made an `UPDATE` commit in parts

**Found by** an independent model tester of queries.

**Symptom.** Under `per_key`, an `UPDATE` of 5,000 rows with a subquery in a `CASE` survived `ROLLBACK`, and beside another writer it failed with
`08007` after committing a part. The previous release ran it correctly.

**Cause.** The [fix for untaken branches](../sql/silent-sql-differences.md) made the gateway read each row and send parameters for it. That crosses the
threshold of a bulk write, and each row is rechecked against concurrent updates.

**Fix.** That plan is used only if `WHERE` names the whole primary key. For other statements the earlier fix is undone, because a partial commit
is worse than a needless error or a gap in a sequence. Falling back to that plan after the subquery has failed was not attempted.

**Cost.** A write of several rows again evaluates a subquery or `nextval` in a branch that is not taken.

**Test.** "rollback of a long UPDATE with a subquery in a branch" in `sql-differences.csv`, which also has two expected failures for the cost.
