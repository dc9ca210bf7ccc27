# The shared token missed writes through a ResultSet

## How it showed

An independent model tester of the clients found that 93 of 200 reads missed a row that `insertRow` had written.

## Cause

The driver collects the token of the connection on which an updatable statement was created, but routed its execution to another node.

## Fix

Updatable statements are not routed.

## Cost

One more hop for such statements.

## Test

`DriverSessionIT.sharedTokenCoversAnUpdatableResultSet`.
