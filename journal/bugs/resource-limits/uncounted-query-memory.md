# Many queries of one kind ended a node

**Found by** a search for a load heavier than [the mixed one](mixed-large-load.md). Mixes had ended no node, because their kinds compete for the same pools
and refuse each other. So this search ran one kind at a time on one node of 1g: about 45 kinds of large statements in 48 sessions, reads of rows of
200 and 900 kB in 500 sessions, and 250 suspended cursors in each of 40 sessions. Each ran once, for 6 to 8 s.

| Load that ended the node | What no pool counted | Fix |
| --- | --- | --- |
| 48 sessions of `count(DISTINCT body)` or `COPY` over a view with rows of 16 MB | A page between its arrival and the executor's first look at its row, which waits for a computation | The page is admitted to `wide_rows` when it arrives. Otherwise it is dropped, and read again once there is memory. Prefetched wide pages are dropped too |
| 840 cursors over a view, with a filter in the gateway | The page of 256 KiB or more in which each had stopped | Narrow pages count in `sessions` |
| 649 cursors over four small joins | The first 256 KiB of each operator, and the rows that a join reads ahead | They count in `sessions` from an execution's first page on |

**Cost.** A query over wide view rows now waits for up to 60 s, like a table scan, instead of failing at once, and may read a page twice. A node of 1g refuses
further scans of large views with `53200` at some 230 to 300 concurrent ones, and stops prefetching when `sessions` is half full.

At first that was checked only when a read started. An independent model tester's 48 scans of a 5 MB view all passed the check, and their prefetched pages left
no room for the needed ones. It is now checked when a page arrives, too.

**Test.** `ConcurrentQueryMemoryIT` and `ViewPrefetchSimulationTest`.

**What remains.** The [reserve](../../design/memory-reserve.md) is still not strict, by design. No load is known that ends a node, so the expected failure,
`ReserveLimitTest`, shows only the cause: the reserve grants more than its hard limit.
