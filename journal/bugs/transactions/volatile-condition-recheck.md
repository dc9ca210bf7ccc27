# A volatile condition was not checked on the locked row

Found by an independent model tester of the core.
`DELETE FROM leases WHERE id = 1 AND expires_at < clock_timestamp()` deleted a row that a concurrent, acknowledged
`UPDATE` had renewed. Two claims of one lease both reported `UPDATE 1`.

## Cause

Only a gateway can evaluate `clock_timestamp()`, so it selected the rows without a lock. To avoid a second evaluation,
`ModificationBinder` removed every volatile conjunct from the shard's plan, including its comparison with the row.

## Fix

`RowRecheck` keeps a conjunct whose only volatile call is the clock, and hoists that call. `random()` and calls with side effects
must run once, so for them the shard instead requires that the conjunct's columns are unchanged
([correlated-subquery-recheck](correlated-subquery-recheck.md)). A named value is also [locked first](lock-before-source.md).

Projecting all volatile calls below the filter was rejected: `a OR pg_try_advisory_lock(id)` would lose its short circuit.

## Cost

One more parameter per row.

## Test

`IsolationSimulationTest.deleteKeepsARowThatNoLongerMatches`.
