# A replaced sole seed created a second cluster

**Found by** an earlier review, and reproduced by an independent model tester of the operator's tools.

**Symptom.** The only seed of three nodes was replaced with an empty directory. It became ready as a new, empty cluster in one run,
and never became ready in another.

**Cause.** Seeds whose logs are all empty create the cluster, and a sole seed has nobody else to ask. It also sent its joins only to itself.

**Fix.** A sole seed creates a cluster only if its data directory has the file `create-cluster`. We chose a file over an option, because an option
stays in a service's configuration, whereas the file is lost with the disk. Without it, the node waits until the controller's leader
contacts it, recovers the log, and finds the leader there.

**Cost.** A first `lockstep node` with one seed needs one more step.

**Test.** `NodeIdentitySimulationTest.emptySoleSeedRejoinsItsCluster`. The tester's script was rerun with the same assertion from a copy that creates the file
before the first start.
