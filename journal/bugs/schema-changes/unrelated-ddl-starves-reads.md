# DDL on unrelated tables starved scans and `'latest'` reads

## How it showed

An independent model tester of client histories ran four sessions that created and dropped tables, with 20 ms between the nodes. A scan of
another table took 19 s, until the DDL stopped, and a `'latest'` read of a view took 8 s. `lockstep.wait_timeout` ended neither.

## Cause

A read starts again if the catalog changes while it fetches a fresh cut or the positions of its shards. Each attempt fetched them again, so
the read finished only if no DDL fell into a round trip. View reads got this check with [the schema of a token](../clients/token-read-schema.md).

## Fix

The first fresh cut already covers every write that was acknowledged before the statement began, and it stays in the token. So a read that
is planned again repeats no completed request. The schema checks are unchanged.

The new attempt reads at or after the node's latest cut, because the first cut may lie within a transaction that has since released its table
locks. Its first page skips the wait for the local replica, after which the schema would be checked once more.

## Cost

A repeated page read may go to another node's replica instead of waiting for the local one.

## Still open

Writes, queries with side effects, and transactions with row locks or DDL still fetch a cut for each attempt, and can starve. Their cut must
follow their own locks and schema changes, so the argument above does not cover them. No fix for them was tried.

## Test

`UnrelatedDdlSimulationTest`. Without the fix, its reads take 9 to 56 simulated seconds. `scanOfWritingTransactionFinishes` is expected to fail.
