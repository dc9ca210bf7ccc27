# A rollback discards a total that the client computed

**Found by** an independent model tester of migrations. It is open.

**Symptom.** Under `per_key`, `BEGIN; SELECT sum(n) FROM counters; UPDATE totals SET n = n + 5000 ...; DELETE FROM counters; ROLLBACK` leaves neither the
counters nor their total.

**Cause.** The batches of a bulk write survive a rollback. Earlier releases committed the block's previous writes with them, which
[was a bug too](bulk-write-early-commit.md). They now commit only if the server sees that they may be a copy, and a literal does not show where it came from.

**Not tried.** Committing them whenever the transaction has returned rows of the table that the bulk write changes. That brings back the earlier bug for those blocks.

**Test.** `MovedRowsSimulationTest.rollbackKeepsATotalThatTheClientComputedBeforeABulkDeletion` is expected to fail.
