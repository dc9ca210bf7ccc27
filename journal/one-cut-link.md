# One cut link makes shards unavailable to two nodes (open)

**Found by** a review of `RequestDispatcher`, and reproduced on three real nodes with a firewall and one writer per node and shard.

**Symptom.** With the link between two followers of the controller cut, each got `08007` and then `57P03`, after 10 s each, for the shards
that the other led. All three stayed `up` and ready. With a node's link to the controller's leader cut, that node became `down` and refused
all writes, but kept its leaderships, so those shards were writable only through the third node. The third node never got an error, and the
others had none from about 5 s after the link returned.

**Cause.** A request goes only directly to the shard's leader, which keeps its majority through the third node and has no reason to resign.

**Not fixed.** No fix was attempted. Moving leaderships to a node that all reach needs reachability in the controller's reports, and
forwarding needs a new message and a second path for large requests. Both were judged too risky just before a release.

**Test.** `CutLinkSimulationTest.writeSucceedsWithoutALinkToTheShardLeader` is expected to fail.
