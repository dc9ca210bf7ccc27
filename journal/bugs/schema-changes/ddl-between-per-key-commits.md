# DDL stopped a per_key transaction between its values

## How it showed

An independent model tester suspected that a small `per_key` pipeline beside another session's DDL commits only some of its values, with no fault.
Transactions of 16 inserts under 8 values, on three real nodes beside a loop of DDL, confirmed it:

| Transaction | DDL | Partial commits |
| --- | --- | --- |
| A pipeline of writes alone | Adds and drops a column or an index | None in 584 |
| The same | Sets a `nextval` default | 31 of 502, with `08007` |
| The same | Renames a column that it names | 3 of 420, with `42703` |
| A pipelined block | Adds and drops an index | 2 of 121, with `08007` |

No value was divided, and each of these errors gave the right count of committed values. Beside `ADD COLUMN`, 16 of 168
[JDBC batches in a block](../jdbc/jdbc-partial-batch.md) of 1,000 values committed in part.

## Cause

Each shard learns of a schema change at its own time, and then refuses the open transactions on that table. A write that has not run is planned anew, which fails
if the statement has become invalid, or now needs values from the gateway.

## Fix

The [replay](locking-write-beside-new-column.md) of a single statement now covers every `per_key` transaction. The client may already have the results, so
a value is replayed only if they cannot differ. Its lock was never released, the transaction has run no query under it, its writes are deterministic apart from `now()`,
and the table has the same storage and has at most gained columns.

Comparing the results of the two runs would cover more, but would retain them all, and take another round trip.

## What remains

The other cases still commit in part, as `per_key` permits, and say so. To prevent that, DDL would have to wait for every commit in progress on every node.

## Cost

An open `per_key` transaction retains up to 4 MiB of its writes, counted in the pool `sessions`.

## Test

`PerKeyCommitSimulationTest`.
