# Suspicions about links and stalls that did not reproduce

Reviews of the code raised these. Each ran on three real nodes of 1g that shared four cores, once unless a count is given.

| Suspicion | What ran | Result |
| --- | --- | --- |
| Links stay dead for 8 s after TCP resets | 24 writers, while a firewall reset all peer connections for 0.1, 0.5 and 2 s | No error. The slowest writes took 0.5, 0.6 and 2.3 s. A connection that is accepted and then stays silent would hold a link for the handshake timeout of 15 s; that was not tried |
| Proposals are unbounded while both followers stall | Every fsync of two nodes took 45 s, while 600 sessions inserted rows of 2 MB through the third | Its `write_sets` pool stayed at 90 MB and its log at 138 MB. Writes got `53000`, `57P03` or `08007`, and all nodes recovered. Small rows were not tried |
| An `INSERT` of 700,000 rows gets `40001` | Six, each under one key and with a reference to its last row, beside a second cluster | All committed, in 4.7 to 7 s. [Earlier runs](../../design/write-plans.md) failed on a busier machine, so it remains possible |
| `ln(1e-16000)` ignores cancellation | It and seven similar calls, with a `statement_timeout` of 200 ms | Each ended within 220 ms. Without a timeout it takes 0.3 s. The implementation of feature version 1 was not run |
| `EDQUOT` stops a node for good | A preloaded library failed all writes to one node's data directory for 75 s | The log retried, but the table store ended the process after 55 s, because RocksDB reports only `ENOSPC` as a full disk. The node started again once writes succeeded. No client got an error, and all 4,690 rows were there. The store [now waits](../../design/disk-failures.md) |
| Controller voters never shrink | Five nodes that were all seeds | True, and intended: five seeds ask for five voters. A drain is refused with `55000`, which names the count. The manual now says so |

`InputBuffer` and `DeferredReplies.undoActions` had already been bounded, and were only read: see [slow readers](../resource-limits/slow-readers.md) and
[session state](../resource-limits/session-state-memory.md).

A later report said that views stayed at `57P03` for 12 s after TCP resets, if their only replicas were on the affected nodes. At 0b8d0100, four nodes held one replica of one partition each,
and a firewall reset all peer connections for 2, 10 and 25 s, and those of two nodes for 10 s. The last failed read, through any node, ended at most 1.8 s after the resets. We did not find the change that removed it.
