# A write that looked up its shard key value read before its lock

A known issue. `INSERT INTO orders SELECT k, max(i) + 1 FROM orders JOIN customers ... GROUP BY k` got `23505` beside another insert
under the same value, and an `UPDATE` stored a total without that row. An independent model tester of the core showed the same for
values that the planner did not recognize as constants, such as in `VALUES` with several rows, `UNION ALL` or `OR`.

## Cause

Only constants and parameters gave a value to lock first.

## Fix

The first attempt reads without locks. Before it sends a row, `LockingWrite` compares the rows' values with the locked ones, and
otherwise locks them and starts over. If the reads have side effects, such as `nextval`, a query for the values alone replaces the
first attempt. Always running that query was rejected: it reads a large source twice, and would lock a few large values for the whole
of a bulk copy.

An `UPDATE` or `DELETE` with a join searches too if its table has several rows per value. It names each row by its primary key, so it
skipped one whose key changed during the lock wait.

A value that a volatile function decides is still read before its lock: drawing again until the values repeat would bias `random()`.

Two more designs for that case were considered, and not built. Seeding `random()` alike in each attempt repeats the choice only if the rows arrive
in the same order, which a scan does not promise and any concurrent insert changes. Comparing the value's rows at the statement's cut with the
locked ones would detect a stale read, but reads each value twice more, and leaves bulk writes and those of over 64 values as they are.

A later review fixed the one volatile function whose repetition is harmless: `clock_timestamp()` in an `UPDATE` or `DELETE`. It examined four more designs
for the rest, on paper only:

| Design | Why it was not built |
| --- | --- |
| The leader keeps the last written log index per hash of a value, and refuses a write whose cut is older | A backfill reads at one cut for minutes, so any concurrent write would fail it half-way. A random pick in a block would get a `40001` that PostgreSQL never gives |
| Lock the values that match without the volatile conjuncts | Those are usually the whole table, and without `per_key` only one can be locked |
| Lock all of over 64 values first | Locking in order takes a round trip for each, and locking concurrently deadlocks. A bulk write would block its table |
| Run the subqueries again for each batch | They would see the statement's own earlier batches, and repeat their scans |

In all these cases, PostgreSQL stores the same older result under `READ COMMITTED`.

Failing after too many attempts was rejected too. A `LIMIT` without `ORDER BY` can choose other rows each time, since a scan returns a
transaction's own rows last. So the eighth attempt writes what it finds, as `READ COMMITTED` does in PostgreSQL, under the
[recheck](correlated-subquery-recheck.md) of each row.

## Cost

Such a statement reads twice, and locks its source tables under its values. A restart can skip sequence values.

## Test

The `...ReadsUnderTheLock...` tests, of which the volatile one is expected to fail, like `writeOfManyValuesReadsUnderTheirLocks`;
`updateFindsARowWhosePrimaryKeyChangesDuringItsLockWait` and `writeFollowsAValueThatChangesDuringItsLockWait` in
`WriteLocksSimulationTest`.
