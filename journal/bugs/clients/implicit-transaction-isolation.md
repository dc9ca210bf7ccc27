# Query strings and pipelines ignored the default transaction modes

Found by an independent model tester of the core.
With `default_transaction_isolation = 'serializable'`, two `SELECT`s in one string saw half of a transfer in 338 of 1,000 runs.
An independent model tester of the clients found the same with pipelines and views.

## Cause

`TransactionIsolation` locked reads or held a cut only in a block or after a write.

## Fix

Both now also apply when the transaction may continue. A first read under one shard key value takes its lock. Any other first read
holds its cut until the transaction ends or changes the schema. Refusing that read, as a block does, was rejected: a single statement whose Sync has not arrived
yet looks like a pipeline, and would fail at random.

## Cost

Under these non-default settings, a pipeline's table read waits for the lock, and a read under a second value gets `25000`. Pipelined page reads
hold a snapshot.

## Test

`IsolationSimulationTest.pipelineRepeatsItsReads`.
