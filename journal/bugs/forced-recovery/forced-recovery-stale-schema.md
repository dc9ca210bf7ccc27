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

**Second fix.** A replica still stored rows whether or not it had their catalog, for as long as its node was cut off from the controller
alone. Now the catalog reaches the disk first (`StoredCatalogVersion`). A follower refuses a catalog version entry, and a snapshot, until its
node has stored that version, and then asks the leader to repeat it. A leader holds the writes of a plan with that version. A node whose
feed does not bring the version within 0.2 s copies the catalog from a peer (`CatalogExchange`), so it keeps replicating without the
controller. Releases of feature version 1 cannot answer that request, so the rule at first started with version 2.

That pause exposed another bug. The 256 concurrent requests of one insert right after DDL all waited, exceeded the admission limit of a lane with little
memory, and got `53000` (`SchemaIsolationSimulationTest.rolledBackPrimaryKeyLeavesNoRows`). Holding only commits did not help, because every statement
waits for the log. The limit now has a minimum that fits one statement's requests.

Definitions in every shard's log were rejected: the recovery would have to read unapplied log tails and open the state stores before it
chooses a catalog. Detecting the gap afterwards was rejected too, because it cannot tell which tables the lost DDL changed.

Each catalog version now delays commits until a majority has replaced the file. A node that cannot write the file stops acknowledging
entries, as it does when it cannot write its log.

**Third fix.** Until the version was raised, the second fix was off, and both symptoms remained. Only the request was new, though: a refusal of
entries is local. The rule now holds under every version. Below version 2 a node sends the peer a heartbeat instead, which every release answers
with the missing metadata. It then follows that peer's feed for the 2 s of a subscription.

Rows that a survivor received while it ran an earlier release are beyond any fix in this one. The recovery could see their catalog version in
the log, but no survivor has that catalog, and rows carry only a storage id: those after a `TRUNCATE` look like those of a new table.

**Fourth fix, in part.** A minute after such a recovery, `DroppedDataCleaner` took those rows for a dropped table's and deleted them without a message.
The catalog now records the ids that each recovery skips. Rows under such an id can only come from lost DDL, so the cleaner keeps them and logs a warning.
That costs their disk space for good, and one field in the catalog, which earlier releases ignore and drop.

They are still unreadable. With two tables of the same columns, a lost `TRUNCATE` of either and the same insert leave the same bytes on the survivor, so no
recovery can tell whose rows they are. Refusing to recover was rejected, because the operator has no newer schema to offer. In `LostControllerEntriesSimulationTest`,
`rowsWhoseCatalogNoSurvivorHasStayOnDisk` found 0 of 5 rows before the fix, and `rowsWhoseCatalogNoSurvivorHasAreRead` is expected to fail. Real nodes that had run
feature version 1 logged the warning, and that release still opened their directories afterwards.

**Tests.** `LostControllerEntriesSimulationTest`, with `survivorThatGotRowsButNoMetadataReadsThem` and
`indexMatchesTheRowsOfASurvivorThatGotNoCatalog` for the second and third fix, and
`ForcedRecoverySimulationTest.indexWhoseDropWasLostMatchesTheRows`.
