# A drop committed without the copy of its data

## How it showed

An independent model tester of migrations ran `BEGIN; ALTER TABLE products ADD cents int; UPDATE products SET cents = price * 100, version = 2 WHERE version = 1;
ALTER TABLE products DROP price; COMMIT` under `per_key`, and killed a node during the commit. 380 of 3,000 prices were in neither column.

## Cause

It was a regression of the fix for [moved rows](moved-rows-and-early-commits.md). Several shard key values cannot commit with the DDL at one point, so one of
the two goes first. That fix sent the DDL first whenever data may have moved, as it may in `version`, even if the DDL dropped the source of a copy.

## Fix

The rows go first again if the DDL drops or truncates a table or column that one of the transaction's writes has read.

## What remains

If the transaction also really moves rows into a new table, or its rows need the DDL, neither order is safe: each discards the original of one copy while the
other part can still fail. Refusing that commit was rejected, because a move is only suspected, and the migration above would be refused too.

## Test

In `MovedRowsSimulationTest`, `crashDuringCommitKeepsTheDroppedSourceOfACopy`. `crashDuringCommitKeepsRowsThatMovedBesideADroppedSource` is expected to fail.
