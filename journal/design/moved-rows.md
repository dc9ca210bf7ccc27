# Statements that wait for a row that moves

## Problem

An `UPDATE`, `DELETE` or `FOR UPDATE` without a shard key scans for its values at one cut, locks them, and evaluates its condition again under the locks. An update of a
shard key is a deletion and an insertion, so a row that moved in between was under none of the locked values. Two clients on real processes read, updated and moved ten rows by a
unique key while nodes failed. Of 11,561 statements, 154 reported no row, although the row existed throughout. PostgreSQL follows the row, or gives `40001` if it changed its partition.

A first fix covered only a write that had changed no row. With one client that moves four rows and another that increments all of them, 12 of the 90 feature seeds
in CI showed a statement that had changed three.

## Options

None was timed. The first two were built, and replaced by the last.

| Option | Outcome |
| --- | --- |
| A write that has changed no row scans again | It covers a condition on a unique key, but no statement of several rows. |
| Scan again if fewer rows are found under the locks than in the scan | `FOR UPDATE` did this. A row that is inserted under the same value hides the one that has left. It also scans again for every row that merely stopped matching. |
| Every write locks, and then scans again, as `LockingWrite` does | It doubles the scans of all such writes, and covers only 64 values. |
| **The leader remembers moves, and a statement validates its scan under its locks** | Chosen. |

## The invariant

A leader records the log index at which a row leaves a value (`RecentMoves`), before it releases that value's lock. A statement ends with one check for each of its shard transactions,
with the index of its scan's cut. So if the checks pass, no row that the scan found has left its value. A statement that is its whole transaction sends them with its commit, and
needs no further round trip.

We first rejected this because a shard cannot tell whether a scan saw a move: a cut has a prepare before the log has its resolve entry. That matters only if a false alarm
fails the statement. It is harmless once the gateway undoes the statement and repeats it, because the next cut covers the index that the check has returned. The same argument allows the other
approximations: a new leader, an evicted record, an inherited prepare and a hash collision all count as a move.

- **The check comes last, and not with each call.** A large statement under continuous moves would otherwise get one buffer of rows further with each attempt.
- **The first two repetitions release their locks.** A lock on the value that a row has left deadlocks with that row's return. Later ones keep them, or a value that rows keep leaving would starve the statement.
- **A bulk write under `per_key` is not checked.** It cannot be undone, and a false alarm after each leader change would end it.
