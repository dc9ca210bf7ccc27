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

- A shard does not know that two batches of a bulk write came from one `INSERT`, so the gateway has to find the duplicates of
  `ON CONFLICT DO UPDATE`.
- The source is read before the lock. Shards evaluate the condition and the assignments again on the locked row, so
  `SET n = n + s.delta FROM s` loses no update. `SET n = (SELECT n + ...)` could, and is refused.
- A hoisted expression is evaluated even in a `CASE` branch that is not taken.

Evaluating a hoisted subquery before each repetition would let later keys see the statement's own earlier writes. It is
therefore a column of the source query, which runs at one cut.

## What 0.3.0 got wrong

Repeating a plan is correct only if the repetitions still add up to one statement. Scripts with a few rows did not show that
they failed to.

| Fault | Cause | Now |
| --- | --- | --- |
| `DELETE ... WHERE id > 100` deleted id 1 | The binder used an access path to find the shard key, kept its residual and dropped its bounds | `ShardKeyFilter` removes only the conjunct that it returns. `ArchitectureTest` allows a residual only in readers of key ranges |
| Rows could not reference the 4,097th row of their `INSERT` | Each call to a shard was a statement | A call says whether the statement continues, and the write set keeps its deferred checks |
| An upsert updated a row twice | A set held the old keys of one call | The write set knows which keys the statement has written, so the set is gone |
| `WHERE s IN (SELECT ... ORDER BY random() LIMIT 20)` deleted fewer than 20 rows | The source evaluated the subquery for its filter, and again as a parameter | Copies of a subquery have one id and one result |
| Under `per_key`, `SET id = 1` was refused after row 1 had committed | Each key ran and committed in one request | Such a statement runs on all keys first. A bulk write looks for a changed key with a query |

These alternatives were weighed by reasoning and not built:

- One request per statement needs no state on the shard, but a statement may have 64 MiB, which the gateway would buffer per session.
- Keeping a statement with dependent rows or a key assignment out of bulk writes is simpler, but limits it to 10,000 keys.
  Instead, the gateway sorts up to 4 MiB of such rows by key, and ends batches between keys.

The first fix lowered two limits, which a review found with probes. A key assignment that no query can predict (an upsert, or a
volatile `UPDATE`) stayed in its transaction and failed at 12,000 keys. It is now one transaction up to 8,192 keys and a bulk write
beyond; an exact refusal at any size would need a spooled input and a dry run. A conditional upsert of 60,000 rows of 600 bytes under
one key was kept in one batch, which exceeded 64 MiB. The gateway cannot know the size of the old rows, so it now halves a batch that
the shard refuses for its size.

A wrong guess: on three nodes of 1 GB on a busy machine, an `INSERT` of 700,000 rows that all reference the last one failed with `40001`
in two of two runs, and the decoded rows of the deferred checks were blamed. With checks that share the write set's bytes, it still
failed in three of six runs, and without any deferred check in one of three. The logs showed an election at the time of the commit and
no long collection. The compact form stays, because the write set accounts for its bytes.
