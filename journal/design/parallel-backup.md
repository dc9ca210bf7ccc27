# A parallel backup that can resume

## Problem

A backup was one `COPY` per table in one read-only transaction. It saved 0.4 to 0.7 million rows/s on one core of the client, so 2.3 billion rows would take 54 to 95 minutes. A transaction's cut
ends after 60, and any failure started from nothing.

## Options

| Option | Verdict |
| --- | --- |
| Keep one connection, and convert and compress on several threads | Not built. The gateway's one loop decodes and encodes every row, and its failure still ends the backup |
| Nodes write their shards to shared storage | Not built. It needs storage that every node can reach, with credentials |
| `pg_export_snapshot` and `SET TRANSACTION SNAPSHOT` | Not built. The snapshot ends with the exporting session, and queries would need a filter by shard |
| **A cut as text, and a statement that returns the stored rows of some shards at that cut** | Built |

The statement names a storage id and no table, and the client decodes the rows with the catalog of the cut. So later schema changes cannot affect it, and the gateway only copies bytes. The format of a
backup is unchanged.

A shard takes the position of a scan as committed, so a cut from a client is dangerous. The text has the cluster's id and a checksum, and a node accepts it only if its own latest cut, of the same history, covers it.

The pin follows progress: 30 s after a completed export, and 15 minutes after an interrupted one. A fixed long lease would keep the space of dropped tables after every backup.

The unit of work and of repetition is one shard of one table, about 31 million orders at full size. That would give 64 files for each tiny table, so the first shard of each table is saved first, and
a table that is small there is finished in one part.

A restore already loads in parallel, but still cannot resume.
