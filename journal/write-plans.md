# Write plans

## Problem

A shard leader executes writes under the lock of one shard key value. SQL also has multi-row `INSERT`, `INSERT ... SELECT`,
`COPY`, and `UPDATE` without a key or with a join. Sequences, session functions and subqueries exist only at the gateway.

## Options

Both were weighed by reasoning; only the second was built.

1. Send the statement's plan to each shard involved. Each shard would need to pick out its rows, and to call back for sequences
   and subqueries while it holds a lock.
2. Make a plan cover one inserted row, or one shard key value, and let the gateway repeat it for each row of a source query.
   Whatever a shard cannot evaluate becomes a further parameter.

With the second, shards have three statement forms, and the gateway has one loop for all bulk writes. A random or generated
shard key is computed once, so routing and storage cannot disagree.

## Costs

- A shard does not know that two rows came from one `INSERT`, so the gateway has to find the duplicates of `ON CONFLICT DO UPDATE`.
- The source is read before the lock. Shards evaluate the condition and the assignments again on the locked row, so
  `SET n = n + s.delta FROM s` loses no update. `SET n = (SELECT n + ...)` could, and is refused.
- A hoisted expression is evaluated even in a `CASE` branch that is not taken.

Evaluating a hoisted subquery before each repetition would let later keys see the statement's own earlier writes. For `UPDATE`
and `DELETE` it is therefore a column of the source query, which runs at one cut.
