# One cut link made shards unavailable to two nodes

**Found by** a review of `RequestDispatcher`, and reproduced on three real nodes with a firewall and one writer per node and shard.

**Symptom.** With the link between two followers of the controller cut, each got `08007` and then `57P03`, after 10 s each, for the shards
that the other led. All three stayed `up` and ready. With a node's link to the controller's leader cut, that node became `down` and refused
all writes, but kept its leaderships, so those shards were writable only through the third node. The third node never got an error, and the
others had none from about 5 s after the link returned.

**Cause.** A request goes only directly to the shard's leader, which keeps its majority through the third node and has no reason to resign.

**Fix.** After 2 s without an answer from a leader that a follower still names, the client sends through that follower (`RelayingEndpoint`).
The leader sees the client's own address, and answers on the path on which it last heard from it. So duplicates are recognized as before, and
a relay is only one more way to lose or reorder a message. The client also asks directly once per second, and leaves the relay at the first
direct answer. The message needs feature version 2.

A node that has lost the controller, and learns from a peer that it is `down`, hands its shards to nodes that are `up`. Before, no cut covered
their commits, so their views stood still while writes through the third node succeeded.

Rejected: relaying every message in the network layer. It would bypass the admission of peers, by which a replaced machine is fenced.

**Cost.** The first request of each client after the cut waits 2 s, and later ones take two more hops. The node that has no link to the controller's leader
is still `down`, like any node that is cut off from it. The replica that cannot reach its leader lags until the link returns.

**Test.** `CutLinkSimulationTest`.
