# Two controller voters stayed in one zone

**Found by** an independent model tester of the operator's tools.

**Symptom.** A voter was replaced during its zone's outage, and did not move back. The loss of another zone then stopped the controller.

**Cause.** `GroupPlanner.planController` only repaired the group. Shards were also rebalanced.

**Fix.** It moves one voter at a time, and a follower by preference, while that spreads the zones further.

**Cost.** The voters may leave seeds that share a zone.

**Test.** `ElasticityTest.controllerVotersReturnToAZoneAfterItsOutage`.
