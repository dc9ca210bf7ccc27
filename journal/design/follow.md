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

PostgreSQL replicates no DDL. The stream announces column names as of its own position, and the catalog has their identity as of now. The follower combines the two, and stops if they
are ambiguous, or if the table's file has changed together with a column. That is conservative: a `TRUNCATE` and an `ADD COLUMN` within one second, or while the follower is stopped, can stop
it too. Comparing the transaction ids of the column and the rewrite would be exact only until the next `VACUUM FULL`.

## Measurement

`CUSTOMERS=50000 BEST_SELLER_ORDERS=500000 DURATION=40 bench/measure-follow.sh` at `67cb611b`, three runs on one 32-core machine. PostgreSQL 15 and the three nodes had six cores each. The
cluster had default settings and maintained the benchmark's views. Lag runs from the source's commit to the cluster's acknowledgement, in windows of 10 s.

| Load | Source transactions/s | Commits/s | Lag p50 | Lag p99 of each window |
| --- | --- | --- | --- | --- |
| The first window after the start | | 5 to 20 | 37 to 65 ms | 388, 465 and 314 ms |
| The benchmark's mix, saturated | 2,168; 2,259; 2,171 | 68 to 106 | 19 to 27 ms | 33 to 53 ms |
| Only writes, saturated | 7,611; 8,056; 7,877 | 60 to 64 | 24 to 26 ms | 38 to 48 ms |

The first window misses the target; the likely cause is code that is not compiled yet. The follower's own limit was not reached. The copy of 3 million orders took 10 to 11 s, and the comparison of
3.9 million rows 15 to 17 s. The runs did not measure when a view shows a change.

Large transactions are slow. On four cores that other work shared, single runs applied an update of 405,000 rows in 7.5 s, and a deletion of 200,000 rows in 30 s, because a composite key takes
one statement for each shard key value. Everything behind such a transaction waits.

## Faults

`FollowFaultIT` kills the follower, nodes and the source under numbered transfers, and fails when a planted bug commits inside a source transaction. One further run followed the benchmark on PostgreSQL 15, with three
kills of the follower and one of each node, then compared and cut over under load. All 21,971 reads of two views had equal totals of customers and orders, and both sides ended with the same count and sums. Django's contrib schema was
followed and cut over from PostgreSQL 18 as a user without superuser rights, and from 15 with a cutover that was killed and repeated.

## What went wrong

The first version ended a batch only by its number of messages. Many wide transactions that each fit could then exceed the limit of one commit together. A batch now also ends once it has outgrown its buffer.

## Not built

- Copying one table again in place, which would keep its views. It needs one transaction from the stop to the new snapshot.
- Resuming the first copy after the command or the source has failed, since the snapshot is gone.
- Tables without a primary key, partitioned tables, and replication back to the source.
