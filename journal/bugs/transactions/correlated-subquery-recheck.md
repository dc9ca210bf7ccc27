# A correlated subquery used the target row from before the lock

Found by an independent model tester of the core.
`DELETE FROM orders o WHERE EXISTS (... d.status = o.status)` deleted an order whose status changed while the statement
waited for the lock. `SET total = (SELECT price * o.quantity ...)` stored the total of the old quantity.

## Cause

The subquery became a parameter of the shard's plan, and nothing tied its result to the column values that it had read.

## Fix

The statement [locks first](lock-before-source.md). If it names no shard key value, a query finds the values of the matching
rows, and the source runs under their locks. That cannot cover a backfill of more than 64 values, a key from a subquery or a volatile
condition. So the shard also compares the text of each column that the gateway used with the locked row (`RowRecheck`), and fails with `40001` on a
difference. Skipping the row would omit one that still matches; that happens only below feature version 2, where a shard may lack the function
that raises the error.

## Cost

Without a named value, the condition is evaluated in two queries. The compared columns travel with each row. A large `per_key` statement
can fail part of the way if those columns change concurrently. Without `per_key`, it gets `25000` if the matching rows move to another value while it waits.

## Test

`deleteKeepsARowThatNoLongerMatches`, `updateComputesFromTheLockedRows` and
`statementWithTooManyKeysToLockFirstFailsOnAChangedRow` in `IsolationSimulationTest`.
