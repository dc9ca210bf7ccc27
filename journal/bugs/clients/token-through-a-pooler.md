# A retry through PgBouncer got no current token

## How it showed

An independent model tester of the clients found that an idempotent retry through PgBouncer kept its old token, and 106 of 200 reads with it
were stale.

## Cause

The server reported the token only when it changed. Another client of the same server session had received that report.

## Fix

The token is reported after every request that got a result from a shard or read a cut.

## Cost

About 55 bytes per read whose token did not change. Under load nearly every read changed it already.

## Test

`PsycopgIT.idempotentRetryThroughPgBouncerGetsACurrentToken`.
