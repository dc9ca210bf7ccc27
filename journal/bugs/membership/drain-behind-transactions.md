# A long transaction postponed a drain without limit

**Found by** a review of the manual's caveats, and reproduced in the simulator.

**Symptom.** A drained node kept a shard for as long as any transaction on it was older than 0.5 s.

**Cause.** A planned change of leader never aborted a transaction.

**Fix.** Five minutes after a node has learned of its drain, it hands over regardless. Rebalancing still waits, since nobody asked for it.

**Cost.** The transactions that are open then fail with `40001`.

**Test.** `DegradedNodeSimulationTest.openTransactionDelaysADrainOnlyForAWhile`.
