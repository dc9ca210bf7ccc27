# The driver repeated a committed write

## How it showed

An independent model tester of the clients found that during a rolling restart the JDBC driver applied a write twice, if its SQL also showed
the token or had over 255 statements.

## Cause

The driver took any `57P01` as proof that nothing had run. It could come from the driver's own query after the write, or from the second of
the requests into which pgjdbc divides long SQL.

## Fix

The driver's later queries are outside the retry, and cannot fail an auto-commit statement. SQL is repeated only if the session's reported
token has not changed since it was sent, as every commit changes it. Otherwise the error is `08007`. Repeating only single statements would
also have been safe, but would fail every short script during a rolling restart.

## Test

`RoutingDriverIT.shutdownBeforeTheDriversOwnQueryDoesNotRepeatAWrite` and `shutdownBetweenTheRequestsOfLongSqlDoesNotRepeatAWrite`.
