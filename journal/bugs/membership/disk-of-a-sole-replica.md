# A disk from a group of one replica lost writes

For empty seeds, [the creation marker](../../design/creation-marker.md) supersedes this entry.

**Found by** an earlier review, as a suspicion, and reproduced in the simulator.

**Symptom.** A shard grew from one replica to three, and its first node returned with a disk from before. It served 30 of 40 acknowledged
rows. With a disk from a one-node cluster it served 34, or a controller replica crashed. The second suspicion, outdated seeds, showed
when three drained seeds were emptied and started together: they never found their cluster, and began to create another.

Two runs on real processes, one for each kind of disk, lost nothing before the fix either.

**Cause.** The restart rule asks the members in the log, and this log named nobody else, so the replica elected itself. Empty seeds
likewise asked only each other.

**Fix.** A replica whose log names no other member also waits for the nodes of its placement. The controller has no placement before it
runs, so a sole voter and empty seeds listen first, for a [leader's announcement](dead-sole-seed.md) or the queries of restarting peers.

**Cost.** A one-node cluster restarts 1.5 s later, and a cluster with several seeds is created 1.5 s later.

**Not covered.** A sole voter or empty seeds that nobody reaches in that time. They have the same disks and receive the same messages as a
real one-node cluster or a new one, so no rule can stop the one and start the other.

**Tests.** `diskOfUnreplicatedShardsCatchesUp`, `diskOfAOneNodeClusterCatchesUp` and `emptiedSeedsJoinTheVotersThatSucceededThem` in
`NodeIdentitySimulationTest`. `diskOfAOneNodeClusterServesNothingWhileCutOff` is expected to fail.
