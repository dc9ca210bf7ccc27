# Import refused valid files whose rows reference each other

## How it showed

An independent model tester of the operator's tools found that files with parents first got `23503`: under one shard key value with several
jobs, and across values on every run.

## Cause

Chunks ran in parallel. Within a chunk, a parent under another shard key value had not committed yet.

## Fix

Such a table loads over one connection, and a chunk is divided wherever a row references one of the same part under another value.

## Cost

No parallel load for such tables. A chain across shard key values commits one row at a time.

## Test

`ImportIT.loadsRowsThatReferenceEarlierOnes`.
