# Deadlocks were not resolved without a controller

**Found by** an earlier review of the manual's limits, and reproduced in the simulator.

**Symptom.** While the controller had no leader, writes continued, but two transactions in a cycle waited until `lock_timeout`, or for good.

**Cause.** Only the controller's leader had a `DeadlockDetector`.

**Fix.** A detector needs no authority. It confirms each cycle by itself, and all detectors select the same victim, so any number may run at once.
Every node now has one. Every 0.2 s a gateway goes through one list, the controller's leader and then the shard nodes by id, and reports to each
up to the first that answered the previous report. So the reports of a cycle meet at the first node that works, without an election.
A node of feature version 1 answers that it is not the leader, and is passed over.

Remembering one recipient per gateway was rejected by reasoning: two gateways that saw different timeouts would never meet.

**Cost.** Each unreachable node at the start of the list delays the error by 0.2 s. Gateways that reach different first nodes, because single
links are cut too, still do not find a cycle between them.

**Test.** `ControllerOutageSimulationTest.deadlockIsResolved`.
