# Following a live PostgreSQL

## Problem

A team could not try Lockstep beside its running primary. A shadow made of Debezium and a script failed on 72 of 1,910 source transactions, and 51 of 5,436 reads showed half
a refund. The target was to keep up with the saturated PostgreSQL of `bench/compare.sh` with a lag p99 of 100 ms, and never to show a part of a transaction.

## Decisions

Only the chosen design was built and measured. The others were compared by reasoning.

| Question | Choice | Rejected |
| --- | --- | --- |
| Where it runs | A command on pgjdbc's replication API | `CREATE SUBSCRIPTION` needs outbound connections, stored credentials and a fenced worker in the nodes. |
| Unit of a commit | All whole transactions that arrived during the previous commit, as their net effect, in one request | One commit per source transaction is limited to the 60 to 100 commits/s below. Parallel appliers break the order. |
| Exactly once | The position is a row that commits with the changes, and its update fails unless it still has the old value | The slot's position lags after a crash of either side. |
| Hiding the copy | Staging names, and one transaction that renames all tables | A state in the catalog that refuses reads. |
| Constraints | None but the key until the cutover | The net effect has no order, so unique and foreign keys would refuse valid batches. |
| Comparison | A snapshot of the source, plus the changes of a temporary slot up to the cluster's cut | Pausing the follower needs a lease, and raises the lag. Skipping changed rows never checks the hot ones. |
| Cutover | A trigger makes the source refuse writes | A lock only delays them, and they are lost once it is released. |

PostgreSQL replicates no DDL. The stream announces column names as of its own position, and the catalog has their identity as of now. The follower combines the two, and calls the table stale if they
are ambiguous, or if the table's file has changed together with a column. That is conservative: a `TRUNCATE` and an `ADD COLUMN` within one second, or while the follower is stopped, look the same.
Comparing the transaction ids of the column and the rewrite would be exact only until the next `VACUUM FULL`.

The first version exempted columns that were added with a default, because `VACUUM FULL` changes their catalog rows too. A comparison of 28 kinds of DDL showed that this hid `ALTER TYPE ... USING` on
such a column for good, so the exemption is gone, at the price of a needless copy. It also only looked for rewrites once a second, and meanwhile committed the other writes of the rewriting transaction. Each batch now
asks the source for changed files first, which is one more round trip.

The OID of a column's default later replaced that exemption. `ALTER TYPE` drops the default and stores it again, and `VACUUM FULL` does not, so only a column whose default was dropped still costs the needless copy.

### Transactions that are streamed before they are visible

PostgreSQL streams a commit once it is flushed, but shows it only after its synchronous standbys have answered. The check for rewrites could therefore miss one, and commit the other writes of its transaction.
With a standby that never answers, `FollowIT` showed the inserted row beside the old values of the rewritten table.

| Option | Judgement |
| --- | --- |
| Wait for the tables' locks | It stops the follower during every long `ALTER TABLE`. |
| Wait only for an invisible transaction that holds a strong lock in `pg_locks` | It needs the same query for visibility, and still hangs on DDL if the follower is the standby. The cluster can show a commit that a failover of the source then loses. |
| **Wait until a snapshot of the source shows every transaction of the batch, and refuse to be a synchronous standby** | One invariant covers every read of the catalog. The lag includes that of the real standbys. |

Only the last was built. The refusal loses nothing: as the only synchronous standby, the follower already waited for itself whenever it wrote to the source, as for each marker. It reads `synchronous_standby_names`,
since `pg_stat_replication` hides the state from an ordinary user, at each connection and during each wait of over 2 s. The stream omits a transaction without followed rows, so a wait for an LSN can still return before a rewrite that is alone in its transaction has been copied.

Three alternating runs of `CUSTOMERS=20000 BEST_SELLER_ORDERS=200000 DURATION=25 bench/measure-follow.sh` on an idle 32-core machine compared 3d797816 with this change on top of it. Both have the query for rewrites.
The second also has the two fixes for needless copies, which add no query to these batches.

| | Without the wait | With it |
| --- | --- | --- |
| Source's writes/s: the mix; only writes | 2,082 to 2,218; 7,237 to 7,567 | 2,111 to 2,332; 7,470 to 7,813 |
| Lag p99 of the first window | 376, 317, 343 ms | 479, 446, 390 ms |
| Of the second window | 51, 45, 46 ms | 76, 65, 63 ms |
| Of the later windows | 40 to 72 ms | 41 to 79 ms |
| Lag p50 of the third window, and its commits/s | 22 ms, 84 to 86 | 25 to 26 ms, 68 to 71 |

The second round trip thus costs about 2.5 ms a batch, presumably because its backend waits for a core of the saturated source. One query for both checks should win that back, and was not built, since the target holds.
The first window, which has only the first 1 to 4 s of load, misses it [as before](#the-first-window).

### Stale tables

A stale table first stopped the command, and the remedy dropped its views. Now it is copied again at a new snapshot. The snapshot is taken before the copy, so the other tables' changes up to it are few unless the
follower was stopped. One transaction applies them, truncates the table and refills it from the copy. Letting the other tables advance during the copy would lower the lag, but a view that joins them would show
parts of transactions. Writing only the differing rows would spare readers the wait, but a rewrite changes every row, and only a refill has no size limit.

### Tables without a primary key

The stream has the whole old row under `REPLICA IDENTITY FULL`, so a batch is a change in the count of each distinct row. One `DELETE ... RETURNING` removes all equal rows, and those that should remain are inserted again.
A key made of the row's hash would need no index, but it changes with every new column, and a parallel copy cannot number equal rows. The follower copies the first column of one of the source's indexes for that deletion.

Single runs on four shared cores, with 500,000 rows:

| Deletion | One row | Many rows |
| --- | --- | --- |
| `= ANY (array)`, with the index | 84 to 96 ms | 30,000 overloaded the shards, because each row's call carried the whole array |
| A join with the array, in parts of 1,000 rows so that each may use the index | | 30,000 in 18 s. Only the first part used the index, apparently because the table then had uncommitted writes |
| **One join with the array** | 21 to 146 ms; 1.6 s without the index | 19,901 in 1.6 s; 2.7 s without the index |

PostgreSQL 18 refuses updates of a published table that has `REPLICA IDENTITY FULL` and a generated column, so such a table is not published. If the column is added while the follower is stopped, the source refuses them until it starts again.

### Partitioned tables

The publication sends a partition's changes as those of its root. It sends nothing when a partition is truncated, dropped, detached or attached. Publishing the partitions would send the truncation, but none of the others, and each has its own order of columns.
So the follower reads the partitions' files and attachments before each commit, after waiting for their locks, and any change except a new empty partition makes the table stale. A partition that came and went
between two checks shows in the stream's relation messages. A new partition may also have rows if it was created in place. `ATTACH PARTITION` updates the catalog rows of all user columns, so one such row with the transaction and command ids of the system columns' rows shows that. It must have no `xmax`, since an aborted update overwrites the command id.

## Measurement

`CUSTOMERS=50000 BEST_SELLER_ORDERS=500000 DURATION=40 bench/measure-follow.sh` at `67cb611b`, three runs on one 32-core machine. PostgreSQL 15 and the three nodes had six cores each. The
cluster had default settings and maintained the benchmark's views. Lag runs from the source's commit to the cluster's acknowledgement, in windows of 10 s.

| Load | Source transactions/s | Commits/s | Lag p50 | Lag p99 of each window |
| --- | --- | --- | --- | --- |
| The first window after the start | | 5 to 20 | 37 to 65 ms | 388, 465 and 314 ms |
| The benchmark's mix, saturated | 2,168; 2,259; 2,171 | 68 to 106 | 19 to 27 ms | 33 to 53 ms |
| Only writes, saturated | 7,611; 8,056; 7,877 | 60 to 64 | 24 to 26 ms | 38 to 48 ms |

The follower's own limit was not reached. The copy of 3 million orders took 10 to 11 s, and the comparison of
3.9 million rows 15 to 17 s. The runs did not measure when a view shows a change.

Three runs at `77006fee`, with `CUSTOMERS=20000 BEST_SELLER_ORDERS=200000 DURATION=31`, followed 2,117 to 2,309 and 6,999 to 8,010 writes/s. The first windows had a p99 of 405, 315 and 281 ms, and the other 16 of 31 to 83 ms.

### The first window

The first window misses the target. Three alternating runs with 20,000 customers logged every batch that was over 90 ms late, and then restarted only the follower. The warm-up applied generated batches to a scratch
table for 3 s before the copy; the commits "Warm up the path of a batch before the first copy" and the next one add and remove it. The host withheld CPU time in the second and third pair.

| Lag p99 of the first 10 s | Without the warm-up | With it |
| --- | --- | --- |
| New follower and nodes | 297, 710, 360 ms | 154, 373, 200 ms |
| Batches over 90 ms | 12, 64, 34 | 4, 5, 9 |
| Restarted follower, same nodes | 103, 349, 63 ms | 55, 116, 89 ms |

In the undisturbed pair, the late batches all fell in the first 1.0 s of load, or 0.2 s with the warm-up, and the first commit took 186 and 98 ms. Since a new follower on used nodes is much faster, most of it is in the nodes, presumably
code that is not compiled yet and plans that are not cached. At saturation one batch of 200 ms is already over 1% of the window. The warm-up halves the figure and still misses the target. It was removed, because it helps only
a source that is idle during the copy and then saturated at once. A busy source starts with the backlog of the copy, which warms the same code.

### Large transactions

Large transactions are slow. On four cores that other work shared, single runs applied an update of 405,000 rows in 7.5 s, and a deletion of 200,000 rows in 30 s, because a composite key takes
one statement for each shard key value. Everything behind such a transaction waits.

## Faults

`FollowFaultIT` kills the follower, nodes and the source under numbered transfers, also during a new copy of a table, and fails when a planted bug commits inside a source transaction. `bench/check-follow.sh` does the same under the
benchmark. In one run with 3,000 customers on four shared cores, it killed the follower and the source three times and each node once, then compared and cut over under load. All 28,247 reads of views and 312 of tables had equal totals of
customers and orders, none failed with an SQL error, and both sides ended with the same rows. A run at 8fb58e90, with the wait for visibility, gave the same in 23,104 and 212 reads. The Spree shop of Datadog's `storedog` (99 tables, 274,000 rows) was followed, compared and cut over with every definition. Django's contrib schema was
followed and cut over from PostgreSQL 18 as a user without superuser rights, and from 15 with a cutover that was killed and repeated.

## What went wrong

The first version ended a batch only by its number of messages. Many wide transactions that each fit could then exceed the limit of one commit together. A batch now also ends once it has outgrown its buffer.

An independent test on PostgreSQL 18 compared every read with the source's state after one transaction, under random writes, savepoints, prepared transactions, rewrites and changes of partitions.
In two runs at 4ad422e6, with 31 stalls of a real synchronous standby, 10 kills of the follower and 96 new copies, all 24,618 reads were right. Scripted changes beside a stopped follower found two faults:

- An enum label that was renamed and added again, two labels that exchanged their names, and a new attribute of a composite type left wrong values for good, because only the names of labels were compared. A column now stores each label's OID.
- A partition that was attached with rows, emptied and vacuumed looked unused, so the states before the deletion lacked its rows. Its free space map tells it from one that never had a row. `reltuples` does not, since `ANALYZE` sets it for both.

## Not built

- Resuming the first copy after the command or the source has failed, since the snapshot is gone.
- Partitioned tables without a primary key: a new partition lacks `REPLICA IDENTITY FULL`, so the source would refuse its updates.
- Replication back to the source.
