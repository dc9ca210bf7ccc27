# A bulk write committed earlier writes, and divided one value's rows

A known issue, confirmed by an independent model tester of transactions. Under `per_key`, `BEGIN; UPDATE accounts ...;` and then a
large `INSERT` left the update committed and unlocked despite a `ROLLBACK`. A failed `INSERT` of 20,000 rows under one value kept a part.

## Cause

The batches would have waited for the transaction's own locks, so the statement committed those first. A batch ended at 64 KiB
wherever that fell, unless a foreign key or an upsert needed more.

## Fix

Rows under a value that the transaction has written join the transaction, and only the others go into batches. `BulkRowBuffer` keeps the
first 65,536 rows or 4 MiB, packed, and divides them into batches by the hash of their value. `RowSorter` passes a larger input through a query's sort,
which spills to an unlinked file. A table with one row per value, a source that names each value once, and a restore still stream.

A value of over 4 MiB, or of over 512 KiB when memory is scarce, goes to a file of its own (`SpilledRows`). `BatchTransaction` sends that in parts, as one
statement of an open transaction, and reads it again after a leader or schema change.

A review found one more cause: a batch that got any `54000` was halved by rows. So one oversized key committed the rows before it, and a batch of
two large values was cut inside one. Now only the limits of a whole transaction divide a batch, and between values while it has several.

## Failed attempts

| Attempt | Result |
| --- | --- |
| Keeping only consecutive rows together, up to 4 MiB | Unsorted input was still divided |
| Sorting whole rows | An independent model tester found that an `INSERT ... SELECT` of 10 MiB rows always got `53200`: the source and the sort each reserved three times the widest row. It was withdrawn. The sort now sees fragments of 16 KiB |
| Letting a wide row start in the last fragment of the previous one | No fragment ended with a row, so a value of 15 MiB rows never went to disk, and got `53200` |
| Parts of 4 MiB, whatever the shard leaders on the node held | 2 of 12 concurrent loads of 30 MB values ran out of memory on nodes of 1g. A full reserve now counts as scarce memory, and later parts have 512 KiB |
| One request per value | Not built: it is copied several times, and the pool for sessions has 77 MiB at 1g |

## What remains

`ROLLBACK` still does not undo the batches, as the manual says: a bulk write may have more values than a transaction can lock.

A value that exceeds a transaction is divided after its leader has refused it, and a later error says so. One log entry cannot hold it. Refusing it was
rejected: the manual has always accepted such a load, and nothing else can load it from a dump. Nor could the refusal precede all commits, because only the
leader knows the size of the changes, with defaults, index entries, old versions and skipped conflicts.

## Cost

A sorted load commits nothing until its input ends. `COPY` of rows of 70 bytes on three nodes of 1g, on a busy machine, in three runs each:

| Input | Streamed | Sorted | Temporary space |
| --- | --- | --- | --- |
| 2 million rows (135 MiB), values scattered | 2.7 to 3.1 s | 4.4 to 4.5 s | 171 MiB |
| The same, 10 consecutive rows per value | 2.1 to 2.6 s | 3.2 s | 128 MiB |
| 6 concurrent loads of 600,000 scattered rows (248 MiB) | 4.8 to 5.9 s | 5.4 to 7.2 s | 426 to 486 MiB |

Concurrent sorts share 17 MiB, so they merge in more passes: 18 loads of together 375 MiB took 994 MiB. `bench load` now sends statements of 2 MiB, which need no sort:
it loaded 71,000 and 77,000 orders per second instead of 82,000 and 90,000. The figure in the manual predates that.
Large values commit one at a time, as large transactions.

A bulk write can no longer reference parents on other values that its own block has inserted, and the earlier writes keep
counting toward the 10,000 values of the transaction. At first that also held for a query string, and an independent model tester found that
it broke seed scripts. There, possible parents commit first again.

A bulk write that reads under the value that it writes holds that value's lock, and its source's pages come through that transaction. A leader
change therefore stops one of over 4 MiB half-way, with `08007`. An independent model tester showed that feature version 1 finished it.

## Test

`ParameterBatchTest`, and `PerKeyAtomicitySimulationTest`, where `failedBulkWriteKeepsNoPartOfAValueThatExceedsATransaction` is expected to fail.
