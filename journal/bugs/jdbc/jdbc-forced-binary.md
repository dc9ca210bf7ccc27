# Reads failed with prepareThreshold=-1

## How it showed

An independent model tester of the clients found that with this pgjdbc property, the Lockstep driver's reads of two columns failed with
`08P01` after another connection's write.

## Cause

The driver puts a statement that sets the token before the application's. In that mode pgjdbc describes both at once, and applies the result
formats of one to the other.

## Fix

The token is sent separately in that mode.

## Cost

One more round trip when the token has changed.

## Test

`RoutingDriverIT.forcedBinaryTransferWorksWithAPendingToken`.
