# A default of `CURRENT_TIMESTAMP` prevented the replay of a commit

**Found by** an independent model tester of [the replay of `per_key` commits](../schema-changes/ddl-between-per-key-commits.md).

**Symptom.** Beside `ADD COLUMN`, a block of plain inserts still committed in part, with `08007`, if a column defaulted to `CURRENT_TIMESTAMP` instead of `now()`.

**Cause and fix.** The test for repeatable writes knew only one of that function's three names. It now accepts all of them.

**Test.** `PerKeyCommitSimulationTest.blockCommitsItsRemainingValue`.
