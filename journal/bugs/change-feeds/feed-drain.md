# An open feed blocked a drain

**Found by** an independent model tester of operations.

**Symptom.** A drained node kept the role `projector` for as long as a feed was open, and `remove_node` was refused.

**Cause.** The controller moved only active dataflows, and that of a feed stays hidden for life.

**Fix.** `DataflowPlacer.moveChangeFeed` moves its projectors in the same steps. A feed is never rebuilt, so after a change of
`projector_partitions` it maps its partitions onto the new layout.

**Cost.** A moving feed has extra replicas until they have caught up.

**Tests.** `ReplicaPlacementSimulationTest.changeFeedDoesNotBlockADrain`, and `ChangeFeedSimulationTest.continuesAcrossTheDrainOfItsProjectors`,
which also checks every change.
