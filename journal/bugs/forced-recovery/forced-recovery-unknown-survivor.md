# A forced recovery overwrote a survivor that it did not know

**Found by** an earlier review, and reproduced by an independent model tester of the operator's tools.

**Symptom.** Node 3 joined while node 2 was down, and took its replicas. Nodes 0 and 1 were lost. Node 2 recovered alone, and node 3
then joined it and dropped 50 of its 100 rows.

**Cause.** The recovery waited only for the controller nodes in its own checkpoint, and admitted any node afterwards.

**Fix.** Node 2 cannot tell this from a cluster that never had a node 3, so no rule can make it wait by itself. `--surviving-nodes`
tells it. The recovery also includes every node that another survivor knows, or that makes contact in time. A survivor that was still
left out exits before it starts a replica, and says how to keep its data. It recognises this by a history number that only a forced
recovery raises.

We rejected letting the late survivor take over, which would lose the writes acknowledged since the recovery, and making the
option mandatory, which would break the documented command for every cluster.

**Cost.** Without the option, the operator may have to repeat the recovery.

**Tests.** `ForcedRecoverySimulationTest.omittedSurvivorStopsWithItsDataIntact` and `recoveryWaitsForANamedSurvivorThatTheStaleLogLacks`.
The tester's script now ends at the exit of node 3, so it was rerun with the same assertion from a copy that passes the option, and
from one that repeats the recovery after that exit.
