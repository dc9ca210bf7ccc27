# A TRUNCATE was visible on one shard while another accepted writes to the old rows

**Found by** an independent model tester of the core, on real processes.

**Symptom.** The link from the controller's leader to node B was cut, and `TRUNCATE t` began. Before it returned, a session on node A saw the empty table
and inserted a row. Then B acknowledged a second insert. Only the first row remained, which no order of the statements explains.
With five nodes, and the controller on the smaller side of a partition, the `TRUNCATE` got `08007`, and all 340 inserts that the other side then acknowledged were lost.

**Cause.** A statement that is its whole transaction was published as permanent at once. Only its response waited until every shard enforced it; other
sessions used it as soon as their node had it.

**Fix.** A change that gives a table name new storage takes the path of a refill: it is provisional, so other sessions wait, and is confirmed
once every shard enforces it.

The first fix covered only names that were in use. That left a `DROP TABLE` that had not returned or had timed out, followed by a `CREATE TABLE`. So every new name
counts. The drop itself stays permanent at once, so that it works while a shard is down or full.

**Cost.** A second controller command for each statement that creates, renames or truncates a table. The table's users wait during the first, and a change that
times out is undone instead of staying. In one run on a busy machine, concurrent blocks with `CREATE TABLE` got `40001` twice as often, and sessions that created and dropped
children of one parent were six times slower.

**Regressions that were kept,** since the old bug lost rows. An independent model tester showed that these statements now share the outages of other provisional DDL:
a `TRUNCATE` blocks writes to its parents while it waits for a shard or after its gateway has crashed, and itself waits for a parent's uncommitted DDL. A renamed index
in the same block ends older snapshots of its view. `ReplacedTableSimulationTest` has the expected failures. Letting the controller confirm the change was not tried.

**Test.** `CutLinkSimulationTest.writeThatFollowsAReadOfAReplacedTableSurvives`. `survivorThatGotRowsButNoMetadataReadsThem` relied on a `TRUNCATE`
that took effect although it timed out. It has gained cases in which the survivor leads no shard, so that the `TRUNCATE` must take effect.
