# One slow statement made a leader keep all later results

Independent model testers of transactions and of durability both found this. While one keyed statement ran a slow regular expression, other
sessions read 60 kB rows `FOR UPDATE` on its shard. The leader, a node of 1g, exited after about 7,300 reads.

**Cause.** A leader keeps the result of each locking request for its duplicates. A gateway acknowledges only the sequences below its oldest
pending request, so one slow request retained all later results, and nothing counted them.

**Fix.** `RetainedResults` gives the leaders of a lane one budget, 5 MiB on a node of 1g, and evicts the oldest results. One bit per evicted
request remains, so its duplicate never runs, while a request that was merely delayed still does. A single "evicted through" sequence
was rejected for that reason: it would fail a large request whose first copy a full node had dropped.

**Cost.** If a response is lost and its result is evicted before the retransmission, the answer comes from the replicated `RequestHistory`.
It is `40001` if the request has not committed, and `08007` if the history has dropped it too.

**Test.** `ResponseCacheTest.pendingRequestRetainsBoundedResultsAndNoDuplicateRuns`. `EvictedResultTest` checks the answers after an eviction.
