# A nested subquery under one shard key value counted as a scan

**Found by** an independent model tester of SQL. It was a regression of the fix for [silent differences](silent-sql-differences.md).

**Symptom.** `SELECT (SELECT (SELECT sum(v) FROM b WHERE k = 7) FROM a WHERE k = 7)` got `25000` in a writable transaction above `READ COMMITTED`.

**Cause.** The gateway keeps the select list of a subquery if it can fail. `KeyedRead` then searched only that list's input for keyed scans, not its own subqueries.

**Fix.** It searches both.

**Test.** The row "nested keyed subquery under SERIALIZABLE" of `sql-differences.csv`.
