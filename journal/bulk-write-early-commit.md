# A bulk write committed earlier writes, and divided one value's rows

A known issue, confirmed by an independent model tester of transactions. Under `per_key`, `BEGIN; UPDATE accounts ...;` and then a
large `INSERT` left the update committed and unlocked despite a `ROLLBACK`. A failed `INSERT` of 20,000 rows under one value kept a part.

## Cause

The batches would have waited for the transaction's own locks, so the statement committed those first. A batch ended at 64 KiB
wherever that fell, unless a foreign key or an upsert needed more.

## Fix

Rows under a value that the transaction has written join the transaction, and only the others go into batches. `HeldRows` keeps the
first 65,536 rows or 4 MiB, packed, and divides them into batches by the hash of their value. After that a batch grows to 4 MiB while
its last value continues.

## What remains

`ROLLBACK` still does not undo the batches, as the manual says: a bulk write may have more values than a transaction can lock.

A value's rows can still be divided if they are scattered over a larger input, or exceed 4 MiB. Two designs were considered:

- Sorting the whole input on disk. A `COPY` would commit nothing until its end, and need its full size on the session's node.
- Streaming a long run into an open transaction. Its rows could no longer be sent again after a leader change, and it would hold a
  lock while the client is slow.

The first design was built later, in the commit "Sort a large bulk write so that a value's rows commit together", and withdrawn in the next. An independent
model tester saw no divided value in 75 sorted loads under faults, but an `INSERT ... SELECT` of 10 MiB rows always got `53200`, because the source and the sort
each reserve three times the widest row. One load took 5.7 s instead of 4.1 s. Import, restore and the memory tests had not run with it.

Refusing a value that exceeds a transaction was rejected, because nothing else can load such a value from a dump.

## Cost

A bulk write commits nothing until it has that many rows, and holds up to 4 MiB more. Batches of one large value are 64 times larger.
A bulk write can no longer reference parents on other values that its own block has inserted, and the earlier writes keep
counting toward the 10,000 values of the transaction. At first that also held for a query string, and an independent model tester found that
it broke seed scripts. There, possible parents commit first again.

A bulk write that reads under the value that it writes holds that value's lock, and its source's pages come through that transaction. A leader
change therefore stops one of over 4 MiB half-way, with `08007`. An independent model tester showed that feature version 1 finished it.

## Test

`PerKeyAtomicitySimulationTest`, where `failedBulkWriteOfManyUnsortedRowsCommitsOnlyWholeValues` is expected to fail.
