# A drop committed without the copy of its data

## How it showed

An independent model tester of migrations ran `BEGIN; ALTER TABLE products ADD cents int; UPDATE products SET cents = price * 100, version = 2 WHERE version = 1;
ALTER TABLE products DROP price; COMMIT` under `per_key`, and killed a node during the commit. 380 of 3,000 prices were in neither column.

## Cause

It was a regression of the fix for [moved rows](moved-rows-and-early-commits.md). Several shard key values cannot commit with the DDL at one point, so one of
the two goes first. That fix sent the DDL first whenever data may have moved, as it may in `version`, even if the DDL dropped the source of a copy.

## Fix

The first attempt sent the rows first again whenever the DDL dropped or truncated something that a write had read. The same tester then lost 2,620 of 3,000
moved rows by also dropping a helper table, and lost the prices again by relaxing a constraint. In these transactions neither order is safe: each discards
the original of one copy while the other part can still fail. So their commit is now refused with `25001`, before anything has committed.

A second independent model tester showed that the refusal itself lost data. Updates that split a column with values from the client had committed early,
and the rollback discarded their new column. So a transaction that has committed rows is not refused.

## What remains

A node failure can still divide such a transaction. The check also misses a copy through the client, or through a table that the transaction
creates and drops. Untried: counting what the transaction's queries read. `crashDuringCommitKeepsAColumnOrItsCopyThroughTheClient` is expected to fail; the second case has no test.

## Cost

A move is only suspected, so the migration above is refused too, although it would be safe with the rows first. It needs a `COMMIT` before its drop,
as did 7 of that tester's 28 ordinary migrations, such as a backfill after the drop of an index.
Under feature version 1, a transaction with one shard key value is not refused, and commits its rows first unless they need the DDL.

## Test

In `MovedRowsSimulationTest`, `commitWithoutASafeOrderIsRefusedUntilItIsDivided` and `crashDuringCommitKeepsTheDroppedSourceOfACopy`.
