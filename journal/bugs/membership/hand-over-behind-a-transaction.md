# An idle transaction kept a shard on a node that was down

**Found by** an independent model tester of cut links.

**Symptom.** The link between the controller's leader and one node was cut, while a session on the third node was idle in a transaction. Acknowledged writes
stayed out of the views until its `ROLLBACK`, 45 s later.

**Cause.** The [hand-over](../disks-and-network/one-cut-link.md) was a planned change of leader, which waits for old transactions. So was that of a
[leader that cannot store the schema](../disks-and-network/leader-cannot-store-schema.md), whose writes then failed.

**Fix.** The first no longer waits for them, and the second waits until 6 s after the schema change.

**Cost.** Those transactions get `40001`.

**Test.** The cases with an open transaction in `CutLinkSimulationTest`.
