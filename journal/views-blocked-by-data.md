# One row blocks a view, and views exhaust the heap

**Found by** a review of this journal ([crash-loops.md](crash-loops.md)). Two causes are fixed, and the rest remains open.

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

## What remains

| Case | Why this design cannot remove it |
| --- | --- |
| A row too large for a projector, an error before the row has a key, an exploding join | The view has no right contents to serve. Skipping the row would answer wrongly. Refusing the write would need every view's joins and aggregates evaluated before each commit, with state that is on other nodes and behind. The size limit differs by node, so it cannot become an error row on which replicas must agree. `acceptedRowDoesNotBlockAView` is the expected failure |
| Heap that no pool counts, such as the row that each waiting join or aggregate holds | An `OutOfMemoryError` strikes any thread, so only a process per role could confine it to one view, and a second JVM does not fit in 1g |

The second case is still reachable on three default nodes of 1g. Forty views of the following query, and three rows with a size of 9 million, ended both
projector nodes after 8 s, whereas forty views of the aggregate alone ended none. No test shows it, since the simulator has no heap limit.

```sql
SELECT a.id, b.id AS j, length(a.t) + b.size AS n
FROM (SELECT id, size, max(repeat('x', size)) AS t FROM d GROUP BY 1, 2) a JOIN d b ON b.size = a.size AND a.t > b.id::text
```

What holds the memory there was not measured. That trigger can probably be removed by letting only a few stages at a time hold wide rows. It was not
tried: such a stage may wait within its step for another's output, so a simple limit could deadlock.
