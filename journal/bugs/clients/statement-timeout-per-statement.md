# `statement_timeout` covered a whole query string

## How it showed

An independent model tester of the clients, and one of the transactions, found that short statements in one string added up to a timeout,
and that a `SET` inside the string had no effect.

## Cause

There was one timer per message.

## Fix

Each statement of a string restarts the timer, with the current setting.

## Test

`QueryStringSimulationTest.statementTimeoutAppliesToEachStatement` and `statementTimeoutFollowsAnEarlierSet`.
