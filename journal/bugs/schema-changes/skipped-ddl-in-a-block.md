# A block skipped DDL because of its outdated schema

**Found by** an independent model tester of the clients.

**Symptom.** After `BEGIN; ALTER USER ...`, another session created a user. The block's `DROP USER IF EXISTS` and `COMMIT` succeeded, and the user could still log in.
`CREATE TABLE IF NOT EXISTS` likewise skipped a table that another session had dropped.

**Cause.** From its first DDL on, a block binds against a private catalog. The controller validates each change against the current one, but a skipped statement has no change.

**Fix.** A statement that skips something is bound against the base of the private catalog and against the current catalog. If it skips different things, it gets `40001`.

Two more independent model testers found the same cause elsewhere. Each case now gets `40001`:

- A skipped statement that also names a private relation binds in neither catalog. It fails if a relation has gained or lost a name that one of its notices
  quotes. At first any change failed it, and then any drop or rename. Independent model testers reported both as regressions.
- `DROP TABLE ... CASCADE` dropped a view that another session had redefined over other tables. The controller compares a hash of each dropped view's query.
- A column that another session had added gave `42703`. A statement that fails is bound against both catalogs too.

**Test.** In `DdlAtomicitySimulationTest`, `blockSkipsNoStatementBecauseOfItsOutdatedSchema`, `blockThatMissedAConcurrentChangeCanBeRetried`,
`unrelatedDropDoesNotFailASkippedStatement` and `cascadeDropsNoViewThatWasReplacedBeforeItsCommit`.
