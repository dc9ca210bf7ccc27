# The driver sent a batch again after a part of it had committed

**Found by** an independent model tester of the clients. The [fix of partial batches](jdbc-partial-batch.md) caused it, so no release had it.

**Symptom.** With `preferQueryMode=simple`, a `per_key` batch began with a bulk `UPDATE` and then exceeded 10,000 values. It reported success, and 5,000 rows had been
incremented twice.

**Cause.** The driver took the SQLSTATE from the batch's first error, but the message from its last. Simple queries go on after an error, so that was
`current transaction is aborted`, which did not say that rows had committed.

**Fix.** It decides on a new attempt from the first error alone. It also closes the connection if any of the errors has an unknown outcome.

**Test.** `DriverSessionIT.perKeyBatchIsNotSentAgainAfterItsBulkWrite`.
