# Work whose cost depends on a user's input

## The problem

In 0.3.0 every expression ran to its end on the thread that met it, usually an event loop. A long `LIKE` held a loop for
over 25 s despite `statement_timeout`, and `string_to_array` of 20 MB ended the node. Parsing, parameter decoding and
result encoding had the same shape. Expressions run in the gateway, in page reads, on shard leaders, in scans, in
projectors and in the audit, and none of these may get slower for ordinary statements.

## Options

Only the last one was built. The others were rejected by reasoning, not by measurement.

| Option | Verdict |
| --- | --- |
| Limit the arguments of each function | It lowers released limits, and the next function brings the fault back. |
| Evaluate everything on other threads | Two thread switches cost more than a whole page read. |
| Classify statements when they are planned | The cost depends on the values: `lower(name)` is cheap for one row and costly for the next. |
| Interrupt by a clock | A simulation would not replay, and one library call cannot be interrupted. |
| Count work from sizes, and repeat the step elsewhere when a budget is used up | Chosen. Shard leaders and the batch executor could already repeat a step. |

## The mechanism

`WorkMeter` is a counter per thread. A budget on a loop is 1,000,000 units, or about a millisecond. A charge beyond it
throws `WorkInterruption`, and the step is repeated as a `Computation`: on a virtual thread, on at most half of the
cores, with memory from one pool. There the same charges let other computations take a turn and notice a cancellation.
`CallEvaluators` charges every call for the size of its arguments, so a new function with linear cost needs nothing.

| Where | What is repeated | How it is cancelled |
| --- | --- | --- |
| Parsing, planning, parameters, keys, result rows (`SessionWork`) | That step | The session's `Cancellation` |
| Batch executor, also for the audit | The row, and all later slices stay off the loop | Closing the execution |
| Shard leader (`CostlyRequests`) | The request, after one attempt on a blocking thread with 16 budgets | `CancelRequest`, or after 60 s |
| Scan fragment, view read | The page | `RpcEndpoint.keepAlive` finds that the caller has gone |
| Projector (`RowEvaluation`) | The row, while its operator waits, so replicas emit identical streams | Closing the stage |

- A computation never waits while it holds memory. It releases everything, queues for at least twice as much and starts
  again, so computations cannot deadlock.
- Memory differs between nodes, so a projector row that does not fit fails the dataflow and is not an error row.
- A query that has called `nextval` or a lock function starts again as a whole, and those calls return their recorded results.
- Substring search, splitting, trimming, `translate`, `LIKE` without `_` and containment of `jsonb` scalars are now linear.
  `LIKE` with `_` after `%`, regular expressions and containment of `jsonb` containers still take the product of two sizes.

## Memory does not add up by fixed shares

On a node of 1g the pools for the largest statement, value, row, log entry and transaction total 418 MiB, beside 289 MiB
of caches and queues. So they share one reserve of 130 MiB, of which 60 MiB come from the view cache. While the reserve
is full, a pool that uses over an eighth of its capacity grants nothing more to work that can wait. A nearly empty pool
always grants, because one statement needs several pools and would otherwise wait for itself. So the largest item of
every kind at the same moment can still exceed the reserve of such a node, and then relies on caches that are not full.

## Measurements

`CostlyStatementIT` with `-Dlimits.full=true`: three nodes of 1g, up to four sessions on one node, one run each, on 32
cores with a load average of 40 to 65 from other programs. No node exited.

| Scenario | Unrelated page, p99 | Maximum |
| --- | --- | --- |
| 1,122 calls of all function names and cast targets, with arguments of up to 32 MiB | 20 ms | 178 ms |
| Sort, join, aggregates and `COPY` over rows of 16 MiB, then `verify`, backup and restarts | 5 to 19 ms | 77 ms |
| A view and a check that compute 16 MiB per row | 98 ms | 144 ms |
| Statements of up to a million tokens | 146 ms | 902 ms |

Of the calls, 139 failed with `53200` and 39 reached their timeout of 3 s. The last scenario misses the target of 100 ms.
A profile of similar statements showed collector pauses of up to 307 ms, with a p99 of 166 ms.

## Wrong guesses

- RE2 was assumed to compile in linear time. `CostlyCallsTest` failed for 13 overloads with literal patterns of 4,000 characters,
  and passes with a quadratic charge.
- Moving the plan off the loop was not enough for a scan: the loop serialized a filter of 480,000 values once per shard,
  and an unrelated page took 447 ms. A fragment is now encoded once, and a large one goes to one shard at a time.
- Refusing an array only once it had filled the pool gave a p99 of 107 ms with four sessions. Counting its elements
  first gave 17 ms.
- Loops still decode stored `numeric` values in projectors. Forty values of 131,000 digits in a view's `sum` delayed a page by up to 278 ms.

## Interruptions lose rows if work is not repeatable

`UnnestOperator` charged the meter after it had taken an input row, so an interruption dropped that row. It showed only for rows of 22 to 33 kB,
near no declared threshold. To search for its kind, a scratch build drew each budget at random between 1 and 2^20 units. The random statements, the
random views and the query tests then still agreed with PostgreSQL. CI now does the same, through `TuningConfig`.

## What remains on the loops

A prototype moved projector decoding, join rows, `INSERT ... SELECT`, change feeds and the audit's exchange off the loops. Its test allowed 2.5 million
units per event, where these paths use 9 to 58 million today. Only 3 of its 7 cases passed, and 6 once `CompiledTable.decodeRow` charged the meter too;
a view with `sum` and `avg` of long numerics still failed. It was not merged. Packed rows later removed most of those conversions, and a long decimal now keeps the text
that it was decoded from. `LoopWorkSimulationTest` is that test.
