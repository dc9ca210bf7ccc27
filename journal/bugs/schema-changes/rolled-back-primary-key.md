# A rolled-back primary key left rows that nothing could find

Found by an independent model tester of the transactions.

## Symptom

A block added a primary key, another session inserted a row, and the block rolled back. Under the next primary key, lookups
and `DELETE` missed the row, and a duplicate was accepted.

## Cause

A table without a primary key is assumed to be empty, but the undo kept the rows that were stored under the removed key.

## Fix

Other sessions' writes wait for the block, and the undo gives the table new storage, which also discards the block's own bulk
writes. New storage on adding the key was the alternative, but it counts as a `TRUNCATE`, and would have made all later DDL
of a dump provisional.

## Cost

Those writers wait, as they do for a new table.

## Test

`SchemaIsolationSimulationTest.rolledBackPrimaryKeyLeavesNoRows`.
