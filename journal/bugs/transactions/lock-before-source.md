# A write read its own shard key value before locking it

Found by an independent model tester of the core.
`UPDATE logins SET revoked_at = clock_timestamp() WHERE user_id = 1` reported `UPDATE 0` beside a transaction that replaced the
user's only row. The collision of two `INSERT ... SELECT max(i) + 1` under one value was already a known issue.

## Cause

The gateway ran the source and the subqueries first. The lock came with the write request.

## Fix

`LockKeyPlanner` derives the values that a statement names, also through the filters and group keys of an `INSERT`'s query.
`WriteLocks` locks the target and all scanned tables under them, in one request per value, before anything is read.

A scan in a transaction fetched all rows under the locked values from their leaders, which would have limited these writes to values
of 64 MiB. A transaction without writes now only locks the tables, and reads a cut that covers the lock's log position.

## Cost

Such a write takes one or two more requests, and holds its lock while it reads, which may include waiting for a cut. Like any open
transaction it can get `40001` from a leader change. [A later change](write-lock-scope.md) narrowed these locks. Writes without a table subquery, a join or a per-row session function
are unchanged. The latency was not measured.

## Test

`updateSelectsItsRowsUnderTheLock` and `insertReadsItsOwnKeyUnderTheLock` in `IsolationSimulationTest`.
