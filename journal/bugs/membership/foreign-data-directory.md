# A data directory of another cluster replaced the controller's state

**Found by** an independent model tester of the operator's tools.

**Symptom.** One seed started on its directory from an earlier trial cluster with the same secret. The other two installed its
controller snapshot and exited. The cluster never started again, even with its own three directories.

**Cause.** The controller's Raft group must run before a node can join, and only the join compared cluster ids. The foreign log had a
higher term, so the restart rule took it as the best one.

**Fix.** Version 5 of the peer handshake exchanges cluster ids, and `PeerAdmission` refuses the connection. Doing it there covers
every message, not only those of Raft, and keeps the foreign node's address out of the address table. Two nodes that disagree cannot
tell which is wrong, so a node exits only when a majority of its seeds disagrees with it. A node with an empty disk has no id; it
keeps to the first cluster that it meets among its seeds, so that it cannot copy a log from one cluster to the other.

**Cost.** None measured. A process of an earlier release sends no id and is not checked.

**Test.** `NodeIdentitySimulationTest.seedWithTheDirectoryOfAnotherClusterStopsAndChangesNothing`.
