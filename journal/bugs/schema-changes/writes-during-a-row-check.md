# Failed DDL dropped other sessions' writes

Found by an independent model tester of the transactions.

## Symptom

`ADD COLUMN paid int CHECK (...)` was cancelled while it checked the rows. The column was dropped, with the values that
another session had written meanwhile. A table that the same block created went the same way.

## Cause

`SchemaChanges.publishForCommit` took a lock that stopped conflicting DDL, but no writes.

## Fix

That lock covers every table in which the undo would discard rows or columns. A table that only gains a constraint stays
writable.

## Cost

Writers of a table that gains a column wait while a constraint of the same statement or block is checked for the second time,
and get `55P03` after `lockstep.wait_timeout`. Two separate statements avoid that.

## Test

`SchemaIsolationSimulationTest.writeThatAFailedRowCheckWouldDiscardWaits`.
