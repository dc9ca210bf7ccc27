# An upsert after a drop could not commit

**Found by** `RandomStatementsIT`, seed 920081 with small batch sizes.

**Symptom.** A `per_key` block that dropped a column and then ran an upsert of several values failed at `COMMIT`, with `XX000` or, in a later build, `25001`.

**Cause.** `WriteFootprint` counted the columns of `excluded` as stored data that the write copies. Their indexes follow the table's, so they looked dropped.

**Fix.** It keeps only the table's own columns. There is no cost.

**Test.** "upsert of several values after a dropped column" in `sql-differences.csv`.
