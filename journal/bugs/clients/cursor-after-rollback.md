# A cursor survived its rollback

## How it showed

An independent model tester of the clients found that a `WITH HOLD` cursor after `ROLLBACK`, and any cursor after `ROLLBACK TO`, returned
rows that never committed.

## Cause

Only the end of a transaction closed portals, and it kept the holdable ones whatever its outcome.

## Fix

Portals are numbered, and a rollback closes those created since its transaction or savepoint began.

## Test

`SnapshotLifetimeSimulationTest.rollbackClosesItsCursors` and `rollbackKeepsOlderCursors`.
