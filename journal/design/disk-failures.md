# Failed fsyncs, damaged files and full disks

**A failed fsync.** The node exits, which is right. But its next start read the last frame from the page cache, synced, and went on.
Linux marks the pages of a failed writeback clean, so that sync wrote nothing, and the frame became a hole in the log at the next reboot.
The simulator had missed this because its disk kept those sectors dirty. It now drops them, and with that change alone a log of six
entries came back with one. Replay now rewrites the last frame from the bytes that it verified. Only one frame is ever unsynced, so this costs
one write. Reading with `O_DIRECT` would also work, but not on every file system.

**Damaged files.** Only RocksDB's `Corruption` status replaced a store. A missing `MANIFEST` is an `IOError`, so the node never started
again. Treating every failure to open as corruption was rejected: a full disk or a descriptor limit on all nodes would then supersede all
copies at once. Only a missing, unreadable or undecodable file counts. The `identity` file had no checksum, and one flipped bit turns
"node 2" into "node 3", which cannot be told from a wrong mount. A second copy with a checksum now decides.

**A full disk.** RocksDB keeps its memtables after `ENOSPC` and resumes when space returns, so a write or flush can wait.

| Attempt | Result |
| --- | --- |
| Repeat the failed flush every 250 ms | No resumption in 10 minutes with free space. Its log showed a new failing flush job each second; RocksDB apparently waits for its background jobs to end before it resumes |
| Poll with an empty write, then repeat the flush | Resumes. Chosen |

RocksDB may queue such a flush by itself, and its Java binding has no `Resume`. So a store that has not resumed after two minutes with free
space still ends the node.

That exit did not show in 30 cycles of filling and freeing a real file system under ingestions, batches and concurrent flushes; each store
resumed within 4 s. It is not ruled out, and reopening the store instead would lose its memtables under a running node.

**A disk quota.** RocksDB does not take `EDQUOT` for a full disk. With that error injected into its writes, an ingestion and a flush each
failed at once, which ended the node. After a failed flush or compaction RocksDB
also never resumes, and the free space that the file system reports need not reflect a quota.

A store now waits after any failed write until it can write a file of 16 MiB. If RocksDB has become read-only, the store reopens it, but only
with empty memtables and no snapshot, so that nothing changes for its callers. That is the usual state of a table store, which ingests its files.
Reads pause during the reopening. Turning off `paranoid_checks` was rejected, because RocksDB would then ignore corruption too.

**Still open.** With unflushed batches, as during a snapshot import or with rows of over 256 KiB, the node still exits, although only once there is space
to start again. Keeping copies of those batches would double the memory of the memtables. The Java binding of RocksDB 11.8 has no call that resumes after an error.

**Tests.** `RocksStateStoreTest.ingestionOutlastsAFailedWriteOfACompaction` and `failedWriteNeverDiscardsAnUnflushedBatch`.
`ExhaustedDiskTest.flushOutlastsAFailedWrite` is expected to fail.
