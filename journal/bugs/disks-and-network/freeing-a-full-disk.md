# No statement freed a full disk

**Found by** an independent model tester of durability.

**Symptom.** Under 256 MiB free, `DELETE` got `53000` like any write. `DROP TABLE` succeeded and freed nothing, also after a restart.

**Cause.** Admission did not look at the statement. A drop only wrote tombstones, and without writes nothing started a compaction.

**Fix.** Between 256 and 64 MiB free, a shard refuses only the steps that insert or update. It does so too when no majority of its
replicas has space, because a leader with a larger disk would otherwise use up the followers' reserve. Every 10 s a full node writes
its applied entries, which releases the log, and runs `RocksSpaceReclaimer`.

A plain compaction is not enough: it writes all live data before it deletes any file, and would take the disk to zero. So the
reclaimer first deletes the table files in whose range no key is left, and then compacts only if the live data fits. Such a file may
itself hold tombstones, so new ones are flushed first. It waits while a snapshot is open.

**Still open.** Rows that are scattered over a store which is larger than the free space leave no such file, so deleting them frees nothing
until a compaction has room. A follower whose disk is much smaller than its peers' runs to zero, and then cannot receive the `DROP`; it needs
more space or an empty directory.

**Cost.** A transaction that was open when the disk filled now gets `53000` for its next insert or update. On a full disk a pass
reads up to the free space in rows.

**Tests.** `RocksSpaceReclaimerTest`, `RocksStateStoreTest.reclaimsDeletedKeysOnceNoSnapshotReadsThem`, and the three tests of the
reserve in `DegradedNodeSimulationTest`. `ExhaustedDiskTest.deletingScatteredRowsFreesSpace` is expected to fail.
