# A relayed node without a link to the controller kept its shards

**Found by** a model's review of the [hand-over](../disks-and-network/one-cut-link.md), as a suspicion, and reproduced in the simulator with 28 nodes.

**Symptom.** The link between a shard's leader and the controller's leader was cut. No cut covered that shard's writes, so scans got `55P03` until the link returned.

**Cause.** Above 25 nodes, heartbeats and cuts pass through relays, while commits go straight to the controller. So the node stayed `up` and connected, and
had no reason to hand over. A node of the first level went down, which made it a leaf, and then came back through its relays.

The first attempt to reproduce it passed: it cut the links to all controller nodes, two of which were the node's relays.

**Fix.** A relayed node with shards also sends its lease requests to the controller's leader. After 1.2 s without a grant from it, the node sends its status
only directly, and after 3 s it counts as disconnected. It then goes down and hands over, as in a small cluster.

Relaying the commits was rejected by reasoning: confirmations of fresh cuts and the node's own commands need the direct link too.

**Cost.** The controller answers 2.5 more requests per second for each such node. Like the hand-over itself, this needs feature version 2.

**Test.** `RelayedNodeSimulationTest`.
