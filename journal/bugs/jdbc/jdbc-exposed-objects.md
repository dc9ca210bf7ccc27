# Statements through pgjdbc's own objects missed the shared token

## How it showed

An independent model tester of the clients found that the manual made an exception for `getMetaData`, `ResultSet.getStatement` and `unwrap`:
reads through them could miss the pool's writes. Another one found that after a failover, a `COPY` through an unwrapped connection was
missing from the shared token (253 of 300 reads).

## Cause

Those calls returned pgjdbc's objects. Only the socket that was the primary during `unwrap` was polled for new tokens.

## Fix

Result sets and the metadata are wrapped, and lead back to the driver's statement and connection. The unwrapped connection passes JDBC's
calls to the driver, its `CopyManager` sends the token first, and each call marks the current primary. Unwrapping to a concrete class of
pgjdbc still returns pgjdbc's object, since a class cannot be proxied.

## Cost

One reflective call per call of a result set; not measured. A cast of a result set to `PgResultSet` must become `unwrap`.

## Test

`DriverSessionIT`: `sharedTokenReachesAnExposedConnection`, `sharedTokenReachesTheCopyApi` and `idleConnectionsSurviveARestartOfAllNodes`.
Two cases of `RoutingDriverIT` found the executing node through `getStatement`, and now unwrap the result set first.
