# A forced recovery kept a constraint that a lagging replica's rows violate

**Found by** an independent model tester of network faults.

**Symptom.** While the link between two `up` nodes was cut, rows were deleted and a `CHECK` was added. A forced recovery from one of the two kept
both the constraint and the rows.

**Cause.** A node [keeps a table's earlier definition](forced-recovery-stale-schema.md) until it has the deletions that preceded a constraint.
`SchemaRecorder` took the node's caught-up flag as proof, but that flag ignores any lag after the node has once caught up.

**Fix.** It also asks the shard lanes whether every replica has applied the first cut seen with that catalog version, and repeats that every 0.1 s.

**Cost.** A schema write waits for one task on each shard lane, and a replica that is behind causes a second write. DDL does not wait for that one,
so a recovery from a node that stopped in between removes a constraint that may hold, with the usual warning.

**Test.** `LostControllerEntriesSimulationTest.constraintStaysOnlyIfTheReplicasOfALiveSurvivorHaveItsDeletions`.
