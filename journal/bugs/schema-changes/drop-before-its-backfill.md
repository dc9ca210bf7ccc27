# A drop committed without the copy of its data

## How it showed

An independent model tester of migrations ran `BEGIN; ALTER TABLE products ADD cents int; UPDATE products SET cents = price * 100, version = 2 WHERE version = 1;
ALTER TABLE products DROP price; COMMIT` under `per_key`, and killed a node during the commit. 380 of 3,000 prices were in neither column.

## Cause

It was a regression of the fix for [moved rows](../transactions/moved-rows-and-early-commits.md). Several shard key values cannot commit with the DDL at one point, so one of
the two goes first. That fix sent the DDL first whenever data may have moved, as it may in `version`, even if the DDL dropped the source of a copy.

## Fix

The first attempt sent the rows first again whenever the DDL dropped or truncated something that a write had read. The same tester then lost 2,620 of 3,000
moved rows by also dropping a helper table, and lost the prices again by relaxing a constraint. In these transactions neither order is safe: each discards
the original of one copy while the other part can still fail. So their commit is now refused with `25001`, before anything has committed.

A second independent model tester showed that the refusal itself lost data. Updates that split a column with values from the client had committed early,
and the rollback discarded their new column. So a transaction that has committed rows is not refused.

That check missed a copy through the client or through a helper table, and it refused 7 of that tester's 28 ordinary migrations. Choosing between two orders
was the mistake. Feature version 1 had been safe for the usual migration because it has three parts, in program order: what it adds, the rows, and what it drops.

- A block now commits in those three parts. One controller command makes its provisional DDL permanent and applies the private DDL provisionally, so an error
  in the latter still commits nothing. The locks remain, and other sessions see no intermediate state.
- An `UPDATE` of new columns alone no longer needs the DDL because the table has lost a column, an index or a constraint. A rollback leaves no trace of it.
- A copy counts if the DDL discards anything that it has read, a helper table included, and so does [what the client has read](../transactions/total-computed-by-the-client.md).

A batch of the two existing commands was rejected, because the controller recognizes each only at the top of a change. Sending them one after the other
was rejected, because concurrent DDL could then fail the second without any outage.

A third independent model tester found six faults in that change, four of them regressions:

| Fault | Correction |
| --- | --- |
| Reading and updating a version row counted as a move, so a `TRUNCATE` or `NOT NULL` committed before its rows | A guess no longer sends such DDL first. A constraint can be the third part |
| One query made a bulk `UPDATE` of an unchanged table fail with `54000`, and made a rollback keep a view's drop | A block's dropped relations never commit early. The `54000` stays: without it, a fourth tester lost 5,000 names that the client had copied into a truncated table |
| A helper table beside an unrelated `TRUNCATE` was refused | It counts only if the transaction has read discarded data that is older |
| A second `ADD COLUMN` prevented the three parts | Only a constraint makes DDL depend on the rows |
| Readers saw a new column before its backfill, and a cancellation ended the commit after its first part | The lock keeps the complete undo for visibility, and the rest of the commit is uninterruptible |

## What remains

Some transactions have no safe order, since their DDL must precede the rows and yet discards their source: the client writes back what the block has
already dropped, or the block uses a changed table after the drop. Only an atomic commit across shards could make those safe. They are refused if a write shows
the copy and nothing has committed. Refusing them for a query alone would refuse `SELECT * FROM t; ALTER TABLE t DROP c; INSERT INTO t ...`, which the manual accepts.
The second case of `crashDuringCommitKeepsATableThatTheClientCopiesAfterItsDrop` is expected to fail.

A client that moves rows into a truncated table looks exactly like one that refills a table and deletes its job. The two need opposite orders, and the manual promises the
refill's. Two cases of `crashDuringCommitKeepsOneCopyOfEachMovedRow` are expected to fail.

## Cost

An interrupted migration of three parts keeps its new tables and columns, so it cannot simply run again. If it swaps two tables beside a version row that it has read, the new
table can be partial while the old one keeps all rows under its temporary name. Writers wait while its last
part checks constraints. Under feature version 1 such a migration is refused.

## Test

In `MovedRowsSimulationTest`, `backfillAndDropCommitInOneBlock`, `commitWithoutASafeOrderIsRefusedUntilItIsDivided` and the tests named `crashDuringCommit...`.
