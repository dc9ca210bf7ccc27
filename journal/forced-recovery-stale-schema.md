# A forced recovery kept a stale schema over newer rows

**Found by** an independent model tester of the operator's tools.

**Symptom.** The surviving controller replica had missed DDL. A dropped index returned with stale entries, a lost `TRUNCATE` hid the rows
written since, and dropped constraints and narrower types returned over rows that violate them. A sequence repeated values. A constraint
whose check was under way stayed, unchecked; that was a suspicion, and the simulator confirmed it.

**Cause.** Only the controller stored the catalog and the counters. `HistoryRestart` also dropped its `TentativeChange` records.

**Fix.** Every shard node stores the catalog (`SchemaRecorder`), and the response to DDL waits for that. The recovery takes the newest one.
The rows may also be older than the catalog, so a node keeps a table's earlier definition while a transaction locks the table or the node
has not caught up. `CatalogRecovery` removes the constraints that are newer than that definition on the node with a shard's best log.
The controller sends a counter to the shard nodes whenever it has used a quarter of what a recovery would skip.

**Rejected.** Holding the feed until the catalog is durable would stop a node's views while its disk is full. Checking the constraints
again needs a gateway and all rows, and would still have to drop those that fail.

**Cost.** DDL waits for one more file replacement on each live shard node, and for 2 s on a stalled disk. A recovery may remove a
constraint that does hold. The latency was not measured.

**Not covered.** A follower stores rows whether or not it has their catalog. If it was cut off from the controller alone, or stopped in
the milliseconds between the two, and no other survivor has that catalog, the old schema stays. Closing this needs the definitions in
every shard's log and snapshots, or followers that refuse entries while the controller is unreachable.

**Tests.** `LostControllerEntriesSimulationTest`, where `survivorThatGotRowsButNoMetadataReadsThem` shows the open case, and
`ForcedRecoverySimulationTest.indexWhoseDropWasLostMatchesTheRows`.
