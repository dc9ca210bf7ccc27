# An import failed on a child that preceded its parent

**Found by** an independent model tester of the operator's tools.

**Symptom.** In a table that references itself, a child came before its parent under the same shard key value, which the manual allows. A large file
failed with `23503`, and so did every attempt to resume a small one.

**Cause.** A chunk could end between the two rows. And a resumed chunk uses one `INSERT` per row, each of which checks its reference.

**Fix.** A chunk of such a table continues while the shard key value stays the same, up to twice its usual size. The rows of a resumed chunk are sent parents first.

**Cost.** The chunks of these tables have other bounds than before. A journal of an earlier release may then be refused, by the check that all finished rows exist.

**Still open.** A parent in a later chunk would need the file sorted, or rows carried between chunks, which the journal cannot record. A cycle would need one statement
for its rows. Neither was tried.

**Tests.** In `ImportIT`, `loadsChildrenBeforeTheirParentsInSeveralChunks` and `skipExistingLoadsAChildBeforeItsParent`. The latter's cycle, and
`loadsAChildWhoseParentIsInALaterChunk`, are expected to fail.
