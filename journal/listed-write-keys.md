# A write with `key IN (subquery)` read before its lock

**Found by** an independent model tester of the write locks.

**Symptom.** `UPDATE jobs SET worker = 'B' WHERE id IN (SELECT id FROM jobs WHERE worker IS NULL LIMIT 1)` waited for another worker's claim, and then
overwrote it. Two workers made 185 claims of 100 jobs. With `=` instead of `IN`, the statement [read again under its lock](looked-up-write-keys.md).

**Cause.** `ModificationBinder` looked for subqueries only among the expressions that it computes for the shard. One that lists the shard key values is not among them.

**Fix.** Such a statement also searches for its values, locks them and reads again. The limits of that search apply: 64 values, and no volatile choice.

**Cost.** It reads twice, and locks its source tables under its values, as the same statement with `EXISTS` or `USING` does.

**Test.** `WriteLocksSimulationTest.subqueryThatListsTheValuesReadsUnderTheirLocks`.
