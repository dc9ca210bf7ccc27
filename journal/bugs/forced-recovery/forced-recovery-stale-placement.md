# A forced recovery deleted a survivor's current replicas

**Found by** an independent model tester of the operator's tools.

**Symptom.** The only surviving controller voter had been down while its shards moved to node 3. After the recovery 194 of the 250 rows
that node 3 held were left.

**Cause.** `HistoryRestart` kept the placement of the stale controller log, and `ShardHost` deletes every replica that the placement omits.

**Fix.** Before the controller's group starts, `SurvivorDiscovery` asks every node that is not lost for the end and the membership of
each of its logs. `Survivors` then takes each group's voters from its best log, and makes every node with a log a host. A replica is
deleted only by the usual rule, after a committed membership without it. A shard's replicas also wait for all those hosts, because one
whose obsolete membership has no other survivor would otherwise elect itself.

**Cost.** The recovery waits for every known node, whatever its roles, so a node that died long ago must be named as lost.

**Test.** `ForcedRecoverySimulationTest.replicasThatTheStalePlacementOmitsAreKept`.
