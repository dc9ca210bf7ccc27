# Statements that wait for a row that moves

## Problem

An `UPDATE`, `DELETE` or `FOR UPDATE` without a shard key scans for its values at one cut, locks them, and evaluates its condition again under the locks. An update of a
shard key is a deletion and an insertion, so a row that moved in between was under none of the locked values. Two clients on real processes read, updated and moved ten rows by a
unique key while nodes failed. Of 11,561 statements, 154 reported no row, although the row existed throughout. PostgreSQL follows the row, or gives `40001` if it changed its partition.

## Options

Only the chosen ones were built, and none was timed.

| Option | Outcome |
| --- | --- |
| `FOR UPDATE` scans again when a candidate has fewer rows under its lock than in the scan | Chosen. It has written nothing, so a further scan is safe for any query. |
| A write that has changed no row scans again (`ScanningWrite`) | Chosen. The attempt had no effect, so this is safe with joins and subqueries. It covers every condition on a unique key. A pipeline with other statements now waits for the row count. |
| A write that has changed too few rows scans again for further values | It would cover several rows. But the scan must count rows and not values, its subqueries would see the statement's own writes, it fetches all locked rows, and the last calls could no longer go with the commit. |
| Every write locks, and then scans again, as `LockingWrite` does | It doubles the scans of all such writes, and covers only 64 values. |
| The shard remembers moves, and fails a later call with `40001` | A shard cannot tell whether a scan saw a move, because the move is in a cut before its resolve entry. So statements that follow a move would fail too. |

## Open

A write of several rows still misses one that moves. The third option, limited to conditions without subqueries and joins, is the next step.
