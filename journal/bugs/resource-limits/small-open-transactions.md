# Small open transactions bypassed their pool

An independent model tester of transactions opened 24 `per_key` transactions of 9,000 rows of 7 kB. `open_transactions`, a pool of 93 MiB,
reached 279 MiB, and the collector's pauses aborted 22 of them.

**Cause.** A shard transaction of up to 8 KiB was always admitted, so that one large transaction could not exclude small ones. A `per_key`
transaction has up to 10,000 of them.

**Fix.** That exemption ends once the small transactions of a lane hold a third of its leaders' memory, 10 MiB on a node of 1g. Each
transaction also counts 1 KiB for its objects and locks, so those without writes are bounded too.

**Cost.** While small transactions fill the pool, further interactive ones get `53000`. Transactions of one request are unaffected.

**Test.** `InteractiveTransactionTest.manySmallTransactionsCannotExceedTheirPool`.
