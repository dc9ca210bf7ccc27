# An import failed on a child that preceded its parent

**Found by** an independent model tester of the operator's tools.

**Symptom.** In a table that references itself, a child came before its parent under the same shard key value, which the manual allows. A large file
failed with `23503`, and so did every attempt to resume a small one.

**Cause.** A chunk could end between the two rows. And a resumed chunk uses one `INSERT` per row, each of which checks its reference.

**Fix.** A chunk of such a table continues while the shard key value stays the same, up to twice its usual size. The rows of a resumed chunk are sent parents first.

**Cost.** The chunks of these tables have other bounds than before. A journal of an earlier release may then be refused, by the check that all finished rows exist.

**Replaced** once transactions were atomic. A pass over the file finds each parent that follows its child, no chunk ends between the two, and a chunk is one statement and one
transaction, also when it is resumed. That covers cycles, and made the sorting and the division at references unnecessary.

**Tests.** In `ImportIT`, `loadsChildrenBeforeTheirParentsInSeveralChunks` and `skipExistingLoadsAChildBeforeItsParent`. For the replacement, `loadsAChildWhoseParentIsInALaterChunk` and
`loadsCyclesAcrossShardKeyValues`.
