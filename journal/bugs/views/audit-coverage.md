# The audit missed wrong index keys, cached values and disk copies

**Found by** an independent model tester of views (index keys), and by a review of this journal and the manual, which admitted the other two.

**Symptom.** After one flipped bit in a stored index key, a replica returned no row for `customer-2` and two for `customer-3`, and
`lockstep verify` exited with 0. A wrong cached value was discarded by the next pass without a report. A wrong disk copy of a block that
had since changed in memory was not compared, and the test that met this had been narrowed to an unmodified block.

**Cause.** The audit hashed only the output columns of a full scan, which needs no key, no search in the directory and no cache.

| Gap | Fix | Test |
| --- | --- | --- |
| Index key | The audit's scan encodes each key again from its row. A row with a wrong key gets an extra field, so it equals no expected row | `ViewEvaluationSimulationTest.verifyReportsAWrongIndexKey` |
| Cached values | `CacheVerifier` visits every slot. It encodes a lookup value again, and reads a head both from the cache and from the blocks | `CacheCorruptionTest.auditReportsCorruptValue` |
| Changed blocks | `ChangedBlocks` records a block's checksum before its first change since a checkpoint, and the audit compares the stored copy with that | `AuditSimulationTest.repairsDiskThatDiffersFromMemory`, again with a changed block |
| Directory | A search for the first and last row of each resident chunk must lead to that chunk | `DirectoryVerificationTest` |

**Rejected.** Adding the key to every row's hash would make old and new nodes disagree during an upgrade. With the extra field the hash of a
correct row is unchanged, and an old coordinator still reports the wrong one. Omitting such a row would hide one that should not exist. A
checksum in each cache slot would miss a forgotten invalidation. A checksum taken while the checkpoint is written would repeat the file's own.

**Cost.** One copy and CRC of a block per checkpoint in which it changes, with 12 bytes of heap until the next. The audit encodes one key per
row and reads each cached value once, off the event loop, and it needs more round trips per replica. None of this was measured.
