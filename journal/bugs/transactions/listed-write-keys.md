# A write with `key IN (subquery)` read before its lock

**Found by** an independent model tester of the write locks.

**Symptom.** `UPDATE jobs SET worker = 'B' WHERE id IN (SELECT id FROM jobs WHERE worker IS NULL LIMIT 1)` waited for another worker's claim, and then
overwrote it. Two workers made 185 claims of 100 jobs. With `=` instead of `IN`, the statement [read again under its lock](looked-up-write-keys.md).

**Cause.** `ModificationBinder` looked for subqueries only among the expressions that it computes for the shard. One that lists the shard key values is not among them.

**Fix.** If that subquery reads the target table, the statement also searches for its values, locks them and reads again. The limits of that search apply:
64 values, and no volatile choice.

**Undone.** The first fix did so for every table. A second tester showed that ordinary backfills such as `UPDATE a ... WHERE k IN (SELECT k FROM b)` then ran at a fifth of
their rate, deadlocked with other blocks, stopped half-way when a leader crashed, and got `54000` for a source of over 64 MiB under one value. That was worse than
the stale read, which PostgreSQL has too.

With 3 to 8 workers, that tester saw 12 to 24% repeated claims, probably because the eighth attempt writes what it finds. PostgreSQL repeats such claims too, and the remedy in both is [`FOR UPDATE`](../../design/locking-queries.md).

**Cost.** Statements whose subquery reads their target have those costs, as the same ones with `EXISTS` or `USING` do.

**Test.** `subqueryThatListsTheValuesReadsUnderTheirLocks` and `writeWhoseValuesAnotherTableListsHoldsNoLockWhileItWaits` in `WriteLocksSimulationTest`.
`subqueryOfAnotherTableThatListsTheValuesReadsUnderTheirLocks` is expected to fail.
