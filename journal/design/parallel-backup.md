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

## Measurements

About 6 million rows in 64 shards, on six nodes of four cores and 8g on one 32-core virtual AMD EPYC. Three alternating starts, with two backups after each. The times include the start of the client's JVM.

| | One connection | Parallel, 16 connections |
| --- | --- | --- |
| Time, s | 9.8; 8.9; 9.5; 9.1; 10.4; 10.0 | 3.9; 3.3; 3.4; 3.1; 4.0; 3.4 |
| User CPU of the client, s | 11.3 to 12.4 | 15.2 to 17.2 |

That is 2.8 times as fast, in a run too short to keep 16 connections busy. At the measured 1.8 million rows/s, 2.3 billion rows would take 21 minutes; that is an extrapolation. In a smaller test on a busy
machine, the nodes used 3.9 to 5.2 s of CPU instead of 6.1 to 6.8, because the gateway no longer converts rows.

## Resuming a restore

A file loads in many transactions, so after a failure some of its rows exist. The packed `COPY` therefore skips existing primary keys, and a file can simply be repeated. A table whose saved columns do not identify its rows is emptied and loaded again.

| Where the list of loaded files is | Verdict |
| --- | --- |
| In the backup's directory | Not built. A backup may be read-only, and be restored into several clusters |
| In a file of the client | Not built. It is lost with that machine, and says nothing about what has happened to the cluster since |
| **In a table of the cluster, named after the backup** | Built. It needs no option, and its existence proves that the cluster holds an unfinished restore of this backup |

The manifest lists files by table and shard. A shard of the full size has about 130, so 16 connections that follow that order would all write to one shard. They now take the files in a shuffled order. That effect was not measured.
