# A lagging view stops when all replicas of a shard die

**Found by** an independent model tester of histories. **It remains open**, and `DegradedNodeSimulationTest.laggingViewAdvancesWithoutADeadShard` is its expected failure.

**Symptom.** A view lagged by 2 s when the three replicas of one shard were killed. Later writes to other shards did not appear in it, and reads with
their tokens got `55P03`. It needs every replica of the shard to be down.

**Cause.** The next cut, and every later one, covers entries that only the dead shard has. A view is exact only at a cut.

No option below was built.

| Option | Why not |
| --- | --- |
| Hold that shard at an earlier position for this view | The result would be no cut. Tokens, read-only transactions and the audit rely on one state for each cut number. Entries of other shards may also depend on the missing ones through foreign keys, and two projector replicas that had received different prefixes would emit different streams |
| Cut only entries that all projectors have received | One slow or dead projector would stop all cuts, and each write would take another round trip to become visible. That trades a triple fault for a single one |
| Let a lagging projector spool all entries to its disk at once | It shortens the window to the network delay but does not close it, and it writes every entry again on the nodes that are already behind |
| Rebuild the view | A build scans every shard |
