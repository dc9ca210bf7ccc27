# Large arrays and subqueries in conditions

## Problem

`UPDATE products SET ... WHERE code = ANY($1)` with 20,000 elements on 100,000 rows failed with `53000` after 13 s. We blamed the array that travelled with each
shard key value. Timing fifteen spellings of that condition showed three causes, and that a plain `SELECT` was as slow:

1. Only a literal array was sorted. A parameter was searched linearly for each row, after a cast of the whole array if its type differed.
2. Each of a write's first 256 shard key values had its own request, with a copy of the parameters. With `RETURNING`, nearly every row had.
3. The result of `IN (subquery)` was a column of the write's source, so it travelled with every row.

## Options

They were compared by reasoning, and only the chosen ones were built.

| Cause | Option | Verdict |
| --- | --- | --- |
| 1 | Plan again with the array as a literal | A plan for each execution, which evicts others from the shards' caches |
| 1 | Keep the last array in the evaluator | Sessions share evaluators, so they would evict each other's arrays, and idle plans would retain them |
| 1 | **Keep it in the execution's context** (`InvariantValues`) | Chosen. It is sorted at the eighth search, so a statement of one row pays nothing |
| 2 | **Group the values by shard from the start** if the parameters exceed 4 KiB | Chosen. It applies above 64 values, which are not locked in order anyway |
| 3 | Run the subquery first, and pass its result as a parameter | Two cuts: `NOT IN` could delete a row that was committed together with its entry in the list |
| 3 | **Let the source find the rows, and send only the compared value** | Chosen. PostgreSQL also compares a changed row only with the row that it had joined |

The cost of the last one: `NOT IN (subquery)` has no such value. If the compared column changes between the scan and the lock, the statement gets `40001`, where it
used to evaluate the condition again. A single statement starts over by itself.

## Measurements

Commits d915f1d7 and bbc02a84 alternated three times, each on a new cluster of three nodes and eight shards, on four cores of a busy machine. 20,000 of 100,000 rows match.

| Statement | Before | After |
| --- | --- | --- |
| `SELECT count(*) ... = ANY($1)`, which has only cause 1 | Cancelled after 10 s in every run | 0.4; 0.5; 0.5 s |
| `UPDATE ... IN (subquery)`, which has causes 1 and 3 | Likewise | 0.4; 0.4; 0.4 s |
| `UPDATE ... = ANY($1)`, which has causes 1 and 2 | Likewise | 0.7; 0.6; 0.7 s |

The grouping was not timed by itself; `LargeArrayWriteSimulationTest` bounds the bytes of the requests. `ARRAY[...]` of 20,000 literals and `IN` of 20,000 parameters still take about 4.5 s, in one run each, and we
did not look for the cause. Arrays above 16 MiB of heap are still searched linearly.
