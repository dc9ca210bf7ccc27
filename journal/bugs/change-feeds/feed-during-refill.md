# A feed confirmed a snapshot that was never committed

Found by an independent model tester of the clients.

## Symptom

During another session's `BEGIN; TRUNCATE prices; INSERT ...`, which rolled back, `SUBSCRIBE` sent an empty snapshot and its
progress row.

## Cause

`SUBSCRIBE` did not wait for table locks.

## Fix

It waits like a query, and is then bound again. A feed also compares its dataflow's storage ids with those that it bound,
since a refill can begin and roll back while the feed starts.

## Cost

`SUBSCRIBE` gets `55P03` if the refill outlasts `lockstep.wait_timeout`.

## Test

`SchemaIsolationSimulationTest.feedWaitsForARefill`.
