# One row blocks a view, and views exhaust the heap

**Found by** a review of this journal ([crash-loops.md](crash-loops.md)). The heap and long keys are fixed. A row that blocks its view remains open.

## Computed rows were not counted while they waited

**Symptom.** On three nodes of 1g with default settings, 30 views of `repeat('x', size)` and one inserted row with a size of 15 million ended both
projector nodes with `OutOfMemoryError` within two seconds. Each row was within the limit.

**Cause.** A computation released its reservation when it returned. Its stage then kept the result while it waited for other stages' writes, so
every view held one such row that no pool counted.

**Fix.** The reservation moves to the stage until a slice has used the result, so further computations wait. The same run now ends no node, and all
views catch up. `ProjectorLimitsTest.computedRowsCountUntilTheyAreUsed` shows the accounting.

**Cost.** While the projector's disk is slow, those results occupy the pool `computations`, for which large statements wait too.

## A long index key failed every read

**Cause.** The error row of a key over 4 MiB had no key, so it applied to the whole index.

**Fix.** From compiler version 4 it has the first KiB of the key, which sorts next to the whole key. A read with a longer bound also checks the errors
that have exactly that prefix. Only reads that include the row, or a key with the same prefix, fail. The test is
`ViewEvaluationSimulationTest.longIndexKeyFailsOnlyTheReadsOfItsRow`.

**A regression of the first fix**, found by an independent model tester of views. The prefix had 4 MiB. Errors whose keys differed only near its end put
separators of that length into the directory, which is never evicted, so 80 such rows on nodes of 1g discarded every replica and gave `53200`. Keys
that differed early did not. `manyLongIndexKeysKeepTheirReplicas` is the test. Widening the whole range to the short prefix would have let a division
by zero fail the reads of other keys with that prefix, which `failedRowDoesNotFailAKeyWithTheSameLongPrefix` guards against.

## Operators and exchanges held a wide row for every view

**Symptom.** Forty views of the query of `ManyWideViewsIT`, and three rows with a size of 9 million, ended both projector nodes of 1g within 4 s.

**Cause.** A slice ends after a megabyte, so each stage paused with one to three copies of its row, and the scheduler then gave every other stage
its turn. No pool counted those buffers.

**Fix.** Operators get their buffers from the stage, which measures them after a slice that leaves its step open (`WideRowBudget`). While several
stages hold too much, the others start no computation, and at a higher limit no slice. Holders never wait for the budget, and one that awaits its input
delays nobody, so there is no deadlock. Those can accumulate: a lookup keeps a deleted row until it has seen the next change. So a stage that grows
beyond a third limit fails with `53200`, and its view is rebuilt.

With two projector partitions the nodes still ended, because an exchange accepted one frame of any size on every stream. A stage reads its streams in
a fixed order, so refusing them as views do could deadlock. Now a refused frame still tells the stage that its cut has changes. The stage starts its
step and demands the frame when it needs it, and demanded frames are admitted one at a time (`FrameDemands`). No message changes.

| Forty views on three nodes of 1g, one run each | Before | After |
| --- | --- | --- |
| That query | Two nodes ended | Caught up in 21 s, with at most 274 MiB live |
| The same with two partitions | Two nodes ended, also with the budget alone | 43 s, 310 MiB |
| One `DELETE` of three rows of 9 MB that all of them look up | Not run | 21 views failed, and were rebuilt within 6 s |

Rejected: holding the computation's reservation until the stage has dropped its rows, because the stage's next computation would wait for it.

**Cost.** While two or more stages hold over 60 MiB on a node of 1g, all other views of their event loop wait. A refused frame is sent twice.
With two partitions and three rows, the test took 184 s in its only run on a shared machine, against 43 s for a script, and the cause was not found.

**Tests.** `ManyWideViewsIT`, and in `ProjectorLimitsTest` `stagesWithWideRowsWaitForEachOther`, `stagesFailWhenTheirWaitingRowsExceedTheLimit` and
`exchangesOfWideRowsStayExactOnAFaultyNetwork`.

## What remains

A row too large for a projector, an error before the row has a key, and an exploding join still block a view. It has no right contents to serve, and
skipping the row would answer wrongly. Refusing the write would need every view's joins and aggregates evaluated before each commit, with state that is
on other nodes and behind. The size limit differs by node, so it cannot become an error row on which replicas must agree.
`acceptedRowDoesNotBlockAView` is the expected failure.

An error in a filter could be confined to its index key only if that key is computed from the filter's own input, with no join, aggregate or limit above it.
Otherwise the row could affect any key. That special case needs a new plan and new error rows, and was not built.
