# A failed bulk write did not report its committed rows

**Found by** `RandomStatementsIT`, seed 920083 with small batch sizes.

**Symptom.** Under `per_key`, `INSERT INTO t VALUES (4, 1); INSERT INTO t SELECT g, 1 FROM generate_series(1, 80000) g` failed with a plain `23505`,
but left 16,410 rows on a real node.

**Cause.** Before reporting an error, the gateway flushes the writes whose replies it has deferred, and prefers their error. That flush failed
too, and its error replaced the one that had the row count.

**Fix.** `PartialCommits.chooseError` decides between the two, and keeps the one that reports a commit or an unknown outcome. There is no cost.

**Test.** `PerKeyAtomicitySimulationTest.failureUnderTheValueOfAnEarlierWriteReportsTheCommittedRows`.
