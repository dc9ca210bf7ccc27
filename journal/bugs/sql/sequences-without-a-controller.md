# Identity inserts failed with 08007 without a controller

Found by an independent model tester of recorded histories. Without a controller majority, inserts into an identity column stopped after
11 rows, with `08007` although the insert was never sent.

## Cause

A node uses a reserved range for one second, and then needs the controller. `ControllerClient` reported the timeout of every command as
an unknown outcome.

## Fix

A reservation that times out gives `57P03`. If the controller still runs it, its range is only a gap.

## Why the inserts still stop

During the outage, nodes must give out values that no other node, and no controller that is merely cut off, gives out too.

- A reserve is finite, so it only postpones the error. It also leaves a gap of its size for each node, also without a fault.
- Giving each node its own residue class needs no coordination, but multiplies all values by the largest node count, and overflows `serial`.
- With either, `setval` must reach every node or outwait its values, or else later inserts collide with imported ids. A cut-off node cannot
  tell a dead controller from one that has just run `setval`, so its values must expire.
- Keeping each counter in a shard would work without the controller, but stop all of a table's inserts when that shard has no majority,
  which the manual promises not to happen either.

So some majority has to be reachable. The manual now names the exception.

## Test

`ControllerOutageSimulationTest.insertWithoutASequenceRangeReportsThatNothingWasWritten`. `identityColumnKeepsProducingValues` is still
expected to fail, now with `57P03`.
