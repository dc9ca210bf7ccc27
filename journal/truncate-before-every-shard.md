# A TRUNCATE was visible on one shard while another accepted writes to the old rows

**Found by** an independent model tester of the core, on real processes.

**Symptom.** The link from the controller's leader to node B was cut, and `TRUNCATE t` began. Before it returned, a session on node A saw the empty table
and inserted a row. Then B acknowledged a second insert. Only the first row remained, which no order of the statements explains.

**Cause.** A statement that is its whole transaction was published as permanent at once. Only its response waited until every shard enforced it; other
sessions used it as soon as their node had it.

**Fix.** A change that gives an existing table name other storage takes the path of a refill: it is provisional, so other sessions wait, and is confirmed
once every shard enforces it. That covers `TRUNCATE`, and blocks that drop and create a table or swap names.

A plain `DROP TABLE` stays permanent at once, so that it works while a shard is down or full.

**Still open.** The bug therefore remains if a second session reuses the name before that drop, or a rename, has returned. That case of the test is expected to fail.

**Cost.** A second controller command. The table's users wait during the first, and a change that times out is undone instead of staying.

**Test.** `CutLinkSimulationTest.writeThatFollowsAReadOfAReplacedTableSurvives`. `survivorThatGotRowsButNoMetadataReadsThem` relied on a `TRUNCATE`
that took effect although it timed out; it now also drops and creates the table, which still does.
