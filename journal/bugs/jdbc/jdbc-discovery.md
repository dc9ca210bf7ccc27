# The driver discovered no nodes through plain statements

## How it showed

An independent model tester of the clients found that after the only host of the URL was killed, a connection that had run only plain
statements got `08001`, with two nodes running.

## Cause

Only the paths of routable prepared statements read `lockstep.nodes`.

## Fix

Every statement of a connection without session state does, outside of a transaction and at most every 5 s.

## Test

`DriverSessionIT.plainStatementsSurviveTheLossOfTheOnlySeed`.
