# A failed auto-commit batch left its first 255 rows

## How it showed

An independent model tester of the clients found that a failed `executeBatch` of 300 rows left 255, although the manual calls a batch one
transaction.

## Cause

pgjdbc inserts a Sync whenever it estimates 64 kB of pending replies, and each Sync commits. To the server these are separate transactions.

## Fix

The Lockstep driver runs an auto-commit batch of row statements in a transaction. It does so from two statements on, because pgjdbc also
divides short batches that return wide rows.

An independent model tester broke the first version. Under `per_key`, the block held every value's lock until its commit, so concurrent batches
deadlocked, and it limited a batch to 10,000 values. Such batches are left to pgjdbc again, and a long one can divide one value's rows. The
driver's regular expressions also took a leading comment or a literal such as `'; end'` for other SQL; it now asks pgjdbc's parser.

Under `per_key`, the driver now tries a batch of 256 to 1,024 rows in a block with `single_key`, and after `25000` rolls back and sends it as
before. That makes a batch of one value atomic, and costs a batch of several values three round trips. Several values remain unfixed: a value's lock
would have to outlast the Sync while the batch takes other locks, which is the deadlock above, and sorting by value would put children before
parents. The driver does not record longer batches, so it cannot send them twice.

An independent model tester of queries then found that a batch of 10 rows with generated keys left 9: pgjdbc sends a Sync for every statement
whose result has no size bound. The driver now also tries the block for a short batch that requests generated keys, has `RETURNING` or is a
query. Trying it for every batch was rejected, because the usual batch of several values would pay three round trips. A batch with a stream
parameter remains open, and no fix was attempted: the first attempt would consume the stream, so the driver would have to buffer it.

Stock pgjdbc has no fix on the server: its messages for a divided batch equal those for two batches, and the first must be answered as
committed before the second arrives.

## Cost

One more round trip per batch, during which its locks are held. The limits of a transaction now apply to the whole batch.

## Test

`DriverSessionIT.failedAutoCommitBatchLeavesNoRow`, `failedPerKeyBatchLeavesNoPartOfAValue`, `perKeyBatchRunsEachStatementOnce`,
`perKeyBatchMayHaveMoreValuesThanATransaction`, `failedPerKeyBatchThatReturnsRowsLeavesNoRow`, `perKeyBatchReturnsEachGeneratedKeyOnce`, and the
expected failures `stockDriverBatchLeavesNoRow` and `failedPerKeyBatchWithStreamsLeavesNoRow`.
