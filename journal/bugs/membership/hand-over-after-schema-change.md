# A node without a link to the controller kept its shards after a schema change

**Found by** an independent model tester of network faults.

**Symptom.** DDL ran within 3 s after the link between a node and the controller's leader was cut. The node became `down` but still led its
shards, so their writes reached no view, and `'latest'` reads got `55P03` until the link returned.

**Cause.** The DDL suspended the silent node's lease. A node that has fetched that metadata asks its peers for no more, so it never saw itself as
`down`, which was the condition for the [hand-over](../disks-and-network/one-cut-link.md).

**Fix.** A disconnected node also hands over its shards while its lease is suspended, and no leadership is transferred to such a node.

**Cost.** None known.

**Test.** `CutLinkSimulationTest.viewsAdvanceIfASchemaChangeSuspendsTheLeaseOfThatLeader`.
