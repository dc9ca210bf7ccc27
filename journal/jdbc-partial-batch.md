# A failed auto-commit batch left its first 255 rows

## How it showed

An independent model tester of the clients found that a failed `executeBatch` of 300 rows left 255, although the manual calls a batch one
transaction.

## Cause

pgjdbc inserts a Sync whenever it estimates 64 kB of pending replies, and each Sync commits. To the server these are separate transactions.

## Fix

The Lockstep driver runs an auto-commit batch of row statements in a transaction. It does so from two statements on, because pgjdbc also
divides short batches that return wide rows.

Stock pgjdbc has no fix on the server: its messages for a divided batch equal those for two batches, and the first must be answered as
committed before the second arrives.

## Cost

One more round trip per batch, during which its locks are held. The limits of a transaction now apply to the whole batch.

## Test

`DriverSessionIT.failedAutoCommitBatchLeavesNoRow`, and the expected failure `stockDriverBatchLeavesNoRow`.
