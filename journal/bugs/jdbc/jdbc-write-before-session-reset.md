# The shared token missed a write before `SET lockstep.session`

## How it showed

An independent model tester of the clients found that after `BEGIN; INSERT ...; COMMIT; SET lockstep.session = ''` in one string, reads on
other connections of the driver missed the row.

## Cause

The driver must not share a token that the application sets, so after such SQL it asked for `lockstep.commit_position`. A new session clears
that.

## Fix

Once a token has been set, the server reports `lockstep.commit_token`, which covers the connection's commits and survives a reset. The
driver's query is gone. Keeping only the last commit position was rejected: a reset between two commits removes their order, so the last
does not cover the first.

## Cost

About 60 bytes after each commit of a session that has set a token. Against older nodes, the new driver did not share a write from SQL that
also sets a token. So a node now reports the parameter when the first token is set, and the driver refuses one that does not (`08004`).

## Test

`DriverSessionIT.sharedTokenCoversAWriteBeforeASessionReset`. `RoutingDriverIT.shutdownBeforeTheDriversOwnQueryDoesNotRepeatAWrite` waited
for the removed query, and now interrupts `SHOW lockstep.route`.
