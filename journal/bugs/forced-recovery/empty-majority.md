# A majority of empty disks recovered without the operator

**Found by** an independent model tester of the operator's tools.

**Symptom.** Two of three nodes returned empty, and the cluster served 0 of 50 acknowledged rows from the stale third.

**Cause.** `RestartRecovery.isMajorityDamaged` counted only corrupt logs.

**Fix.** It also counts empty logs when another replica has entries. Counting every empty log would block a first start that lost
power after the leader's first entry. The term cannot tell the two apart either, since a voter may never have seen one. So a query says
when the previous pass found all logs empty, and each peer stores that an empty log is expected before it replies. A wiped disk lacks
that mark, and it is cleared with the first durable entry. `--unsafe-accept-data-loss` sets it.

A group whose logs are all empty was recreated silently too. It now waits if the latest cut shows that the shard had entries, or, for the
controller, if the node has joined a cluster before.

**Cost.** The group waits for the operator even if the survivor happens to hold every write.

**Test.** `EmptyMajorityTest`, and `ForcedRecoverySimulationTest.shardWhoseReplicasAreAllEmptyWaitsForTheOperator`.
