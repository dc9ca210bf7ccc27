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
deadlocked, and it limited a batch to 10,000 values. Such batches were left to pgjdbc again. The
driver's regular expressions also took a leading comment or a literal such as `'; end'` for other SQL; it now asks pgjdbc's parser.

The second version tried a `per_key` batch of up to 1,024 rows under `single_key`, and sent it as before after `25000`. That left out several values,
longer batches and streams. Independent model testers also found that pgjdbc divides short batches: with generated keys or other rows of unbounded size, and with
`preferQueryMode=simple`.

`PerKeyBatch` now runs each batch that pgjdbc would divide in a `per_key` block, and handles what broke the first version:

| Problem | Handling |
| --- | --- |
| Deadlocks | The batch is sent again. For 10 minutes, the JVM's batches then queue on one advisory lock |
| Waiting for `40P01` stalled six writers for 8.3 s, one victim at a time | None. A limit of 0.8 s on row waits cut that to 2.4 s, but an independent model tester showed that it stopped a bulk write half-way (`perKeyBatchSetsNoLockTimeoutOfItsOwn`) |
| Over 10,000 values | It is sent again as pgjdbc divides it |
| Beside `ADD COLUMN`, 16 of 168 blocks committed in part | The gateway [finishes their commit](../schema-changes/ddl-between-per-key-commits.md). None of 497 failed |
| A stream cannot be sent twice | The batch takes the lock at once, and is not repeated. Buffering was rejected, since streams may exceed the heap |

Sorting the batch by value was rejected: the driver does not know the values of most statements, and the order decides generated keys.

## What remains

A batch that exceeds a transaction is still divided by position, and so is one of over 10,000 rows that cannot be sent twice. Refusing those would stop
loaders whose rows each have their own value, and which the division cannot harm.

Stock pgjdbc has no fix on the server: its messages for a divided batch equal those for two batches, and the first must be answered as
committed before the second arrives.

## Cost

One more round trip per batch, during which its locks are held. The limits of a transaction now apply to the whole batch.

A `per_key` block is an open transaction, so a leader's crash during its commit gives `08007`, where the separate requests would have been repeated.
Rows per second in batches of 1,000 random values, on three nodes of 1g on a busy machine, in one run of 8 s each:

| Writers | Stock pgjdbc | In a block |
| --- | --- | --- |
| One | 31,000 | 25,000 |
| Six, with separate values | 124,000 | 62,000 |
| Six, with common values | 122,000 | 17,000 |

Batches of up to 255 rows stay one request, at the old speed.

## Test

`failedAutoCommitBatchLeavesNoRow` and the tests with `PerKeyBatch` in their name in `DriverSessionIT`. `stockDriverBatchLeavesNoRow` and the case of 11,000 values
in `failedLongPerKeyBatchLeavesNoPartOfAValue` are expected to fail.
