# A bulk write committed earlier writes, and divided one value's rows

A known issue, confirmed by an independent model tester of transactions. Under `per_key`, `BEGIN; UPDATE accounts ...;` and then a
large `INSERT` left the update committed and unlocked despite a `ROLLBACK`. A failed `INSERT` of 20,000 rows under one value kept a part.

## Cause

The batches would have waited for the transaction's own locks, so the statement committed those first. A batch ended at 64 KiB
wherever that fell, unless a foreign key or an upsert needed more.

## Fix

Rows under a value that the transaction has written join the transaction, and only the others go into batches. `HeldRows` keeps the
first 65,536 rows or 4 MiB, packed, and divides them into batches by the hash of their value. At first, a larger input only kept consecutive rows together. Now
`RowSorter` passes it through a query's sort, which spills to disk, and a batch grows to 4 MiB while its last value continues. A table with one
row per value, a statement whose source names each value once, and a restore still stream.

## What remains

`ROLLBACK` still does not undo the batches, as the manual says: a bulk write may have more values than a transaction can lock.

A value's rows can still be divided if they exceed 4 MiB, or if half of the pool `sessions` is in use. Two designs were considered, and not built:

- One request of up to 64 MiB. It is copied several times on the session's node, whose pool for sessions has 77 MiB at 1g.
- Streaming a long run into an open transaction. Its rows could no longer be sent again after a leader change or a schema change, so a load
  that survives those today would fail.

Refusing a value that exceeds a transaction was rejected, because nothing else can load such a value from a dump.

## Cost

A sorted load commits nothing until its input ends, and needs disk space for it. Six concurrent `COPY`s of 600,000 rows of 70 bytes each, on three
nodes of 1g on a busy machine, took 5.7 s with the sort and 4.1 s on 5b6fa0c0 (one run each). The load figures in the manual predate the sort.

A bulk write commits nothing until it has that many rows, and holds up to 4 MiB more. Batches of one large value are 64 times larger.
A bulk write can no longer reference parents on other values that its own block has inserted, and the earlier writes keep
counting toward the 10,000 values of the transaction. At first that also held for a query string, and an independent model tester found that
it broke seed scripts. There, possible parents commit first again.

A bulk write that reads under the value that it writes holds that value's lock, and its source's pages come through that transaction. A leader
change therefore stops one of over 4 MiB half-way, with `08007`. An independent model tester showed that feature version 1 finished it.

## Test

`PerKeyAtomicitySimulationTest`, where `failedBulkWriteKeepsNoPartOfALargeValue` is expected to fail.
