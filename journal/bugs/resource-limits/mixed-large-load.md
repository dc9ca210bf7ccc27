# A mix of the largest statements ended a node

`MixedLargeLoadIT` ended a node of 1g in about one run of three; [the reserve](../../design/memory-reserve.md) left a margin of only 30 to 60 MiB.

## Cause

With the heap cut from 465 to 400 MiB, a dump had 120 MiB in a projector, 93 MiB in arriving messages and 15 MiB in a request. The reserve knew
nothing of the first and the last, so it admitted the messages.

## Fix

- A projector's unwritten state and frames count while they are written, and so do the spilled pages from which it reads wide rows. A write waits for no pool, so others can wait for it without a time limit.
- Active requests beyond a leader's admission limit count.
- The hard limit falls from 2.25 to 2 reserves, and keeps a quarter of a reserve for sessions, which cannot wait.
- The delay before a request may exceed that limit grows with its excess, so small requests, which release memory sooner, go first.
- At that limit a node that holds large arrays drops any further large message, not only log entries and frames.
- A large client message lies in an array of its own size, instead of up to twice that.

The limit is still not strict: a request that has waited long enough proceeds, because that is what prevents deadlock. Refusing sessions at the hard limit was
rejected, since the projector's work on one statement would then fail the next statement of a client that runs alone.

## Measurements

Three nodes with eight event loops each, on four cores. The changes were not measured separately.

| Code | Heap, MiB | Load | Runs that ended a node | Most live after a full collection, MiB |
| --- | --- | --- | --- | --- |
| Before | 400 | 60 s | 1 of 3 | 357, 386, 371 |
| Counting projector writes above 51 MiB | 350 | 60 s | 1 of 3 | 322, 322, 313 |
| The same | 380 | 10 s | 0 of 2 | 370, 250 |
| The same | 320 | 10 s | 3 of 3 | 300, 305, 311 |
| **Counting them above 13 MiB** | 465 | 10 s | 0 of 10 | 222 to 275 |
| The same | 465 | 60 s | 0 of 3 | 335, 315, 338 |

The first threshold was the projector's budget for unwritten data. Dumps still had 55 to 90 MiB uncounted there, because its cache uses most of the same memory.
With one event loop per node, the old code survived four short runs at 400 MiB, so the failure probably needs the loops of a large machine.

## Cost and tests

Under such a load, wide rows wait longer for their views and reads. A dropped response of a write gives `08007` or `40001`.

`MixedLargeLoadIT` keeps its load, and now needs 30 successes (100 at full size) of seven kinds, and then a success of each kind alone. No statement was refused alone in
these 13 runs. `MemoryReserveTest` has the new rules, and `PgConnectionTest.largeMessageLiesInAnArrayOfAboutItsSize` the array.

## Heavier mixes

These ran on three nodes of 1g after [the projectors' wide rows](../views/views-blocked-by-data.md) were counted, once each. Besides most kinds of the test, they had `COPY` in both
directions, held cursors, pipelines, large literals and updates, and joins, sorts and aggregates of rows of 16 MB. None ended a node, so nothing was changed.
The limit is still not strict. `InputBuffer` counts large and unprocessed input, and `DeferredReplies` allows only 64 undo actions beyond its replies.

| Load | Seconds | Successes | Most live after a full collection, MiB |
| --- | --- | --- | --- |
| 110 sessions of 23 kinds | 50 | 136 | 326 |
| 55 such sessions, all on one node | 35 | 104 | 281 |
| 48 sessions of scans, view reads, `verify` and rebuilds | 25 | 416 | 198 |
