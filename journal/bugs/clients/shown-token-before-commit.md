# `SHOW lockstep.token` ran before the implicit commit

## How it showed

An independent model tester of the clients found that `UPDATE ...; SHOW lockstep.token` in one string showed a token without the write.

## Cause

The string commits after its last statement.

## Fix

Outside a block, the reply of that `SHOW` is deferred like a write's, and computed when it is sent: after the commit, if nothing but the end
of the request follows. Committing first when a Sync has arrived was rejected, since the Sync may come in a later packet.

## Test

`QueryStringSimulationTest.shownTokenCoversTheEarlierWrite`.
