# A leader that could not store the schema refused all writes

**Found by** an independent model tester of network and disk faults.

**Symptom.** One node's volume had no free inodes. After any DDL, each write to a shard that it led waited 10 s and got `40001`.

**Cause.** A leader [holds a write until its catalog is stored](../forced-recovery/forced-recovery-stale-schema.md). The held writes never reached the log, so nothing
that makes a leader resign took effect.

**Fix.** `GroupAgent` hands over the node's shards once a required catalog version has not been stored for 2 s. As a follower, the node refuses
further entries, so it falls behind and is no target of a transfer.

**Cost.** The first write waits for the hand-over. A disk that stalls for 2 s during DDL moves the leaderships.

**Test.** `CutLinkSimulationTest.leaderThatCannotStoreTheSchemaHandsOverItsShards`.
