# A write with a node's `08007` overwrote later ones

## How it showed

An independent model tester of the clients found that with delayed peer traffic, a write that got `08007` from its gateway overwrote the
same connection's next, acknowledged write.

## Cause

The driver closed a connection only if its socket had broken. A shard fences old requests per gateway, and the next write was routed to
another one.

## Fix

Every `08007` closes the connection. The first version missed those of the `COPY` API and of updatable result sets.

The same tester found two small faults, fixed here too: an empty batch started a transaction, and a `SELECT` after a comment was not
repeated.

## Cost

A bulk write that fails with `08007` after a partial commit closes its connection too.

## Test

`DriverSessionIT.unknownOutcomeFromANodeClosesTheConnection` and `emptyBatchStartsNoTransaction`. `OwnedResultTest` injects the error into
`COPY` and a result set; pausing two real nodes gave those `57P03` instead.
