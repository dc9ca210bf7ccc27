# Deadlocks were not resolved without a controller

**Found by** an earlier review of the manual's limits, and reproduced in the simulator.

**Symptom.** While the controller had no leader, writes continued, but two transactions in a cycle waited until `lock_timeout`, or for good.

**Cause.** Only the controller's leader had a `DeadlockDetector`.

**Fix.** A detector needs no authority. It confirms each cycle by itself, and all detectors select the same victim, so any number may run at once.
Every node now has one. Every 0.2 s a gateway goes through one list, the controller's leader and then the shard nodes by id, and reports to each
up to the first that answered the previous report. So the reports of a cycle meet at the first node that works, without an election.
A node of feature version 1 answers that it is not the leader, and is passed over.

Remembering one recipient per gateway was rejected by reasoning: two gateways that saw different timeouts would never meet.

**Second fix.** An independent model tester of the cluster cut the link between one gateway and the controller's leader. The two gateways of a cycle
then reported to different nodes, and waited until the link was restored. Gateways now always report to the first three nodes of the list.
Two would not do for a cycle through both ends of the link.

**Third fix.** Several cut links could still separate a gateway from all three. After 5 s, a wait is now also reported to every shard node once a second.
Two sessions that compete for a row both reach its shard's leader, so their reports meet there. Reporting to all from the start would multiply the
messages of every short wait in a large cluster.

**Cost.** A wait of over a second that holds locks sends three reports per interval instead of one, and after 5 s one per second to each other shard node.

**What remains.** Three gateways that each lack the link to another of three shard nodes have no common recipient:
`deadlockIsResolvedIfItsGatewaysReachNoCommonNode` is the expected failure. That needs relayed reports, which were not tried.

**Test.** In `ControllerOutageSimulationTest`, `deadlockIsResolved`, `deadlockIsResolvedWhileOneLinkIsCut` and `deadlockIsResolvedWhileSeveralLinksAreCut`.
