# FOR UPDATE under any condition

## Problem

`FOR UPDATE` needed one named shard key value, so an outbox or a job queue could not be written as in PostgreSQL. The nearest form,
`UPDATE ... WHERE id = (SELECT min(id) ...)`, let 30 workers claim rows twice, and three earlier fixes had each moved that bug
([listed write keys](../bugs/transactions/listed-write-keys.md)).

## The known bug was PostgreSQL's behaviour

We had assumed that a write must never act on a subquery's older result. Running the four expected failures' patterns against PostgreSQL showed
that it does the same: a subquery keeps the statement's snapshot, and only the target row is read again. It claims a job twice with two
sessions, where Lockstep needs one worker to lose eight times. What PostgreSQL offers instead is `FOR UPDATE` in the subquery. So we built that, and
replaced the expected failures by `LockWaitDifferentialIT`, which compares both servers after a lock wait.

## Options

These were compared by reasoning. Only the last was built.

| Option | Verdict |
| --- | --- |
| An operator in the executor | The rows above it come from one cut, but the rows below it must be read again after each lock, and the executor knows no transaction. Writes also run their reads several times, which would lock several sets of rows |
| Lock the values, and add `key = ANY(locked)` to the statement | With `ORDER BY ... LIMIT`, a changed row gives way to another row of its value, and not to the next in order |
| **Run each locking query once, before its statement, which reads the result as a relation** | Queries, writes, cursors and `COPY` need no code of their own |

`LockingRead` scans the primary keys of the candidates, locks as many as the limit needs, and reads those again. A query that names one value keeps
its single request.

## Details

- A committed transaction of several shards holds locks until a cut has its commit. `NOWAIT` right after the session's own `COMMIT` would then fail, so the
  query first asks for the positions of its values, which waits for committed prepares only.
- Large transactions lock a shard's values in one request. `SKIP LOCKED` gives each value its own, or one locked row would hide its neighbours.

## Speed

Workers that keep the order all pass the same locked and finished rows, so a queue advances by about one claim per step. The first version's step was slow
twice: not waiting was a lock timeout of 1 ms, and the second read of several rows waited for a cut. A shard now refuses at once, and a query of
locked single-row values reads only their leaders. These are claims per second from 50,000 jobs with an index, in one run each on three local nodes
of a busy machine. The two changes were not measured separately.

| `LIMIT` | Workers | First version | Now |
| --- | --- | --- | --- |
| 1 | 1; 8; 32 | 369; 538; 669 | 530; 1,593; 2,550 |
| 20 | 1; 8; 32 | 122; 130; 97 | 135; 182; 139 |

Starting each worker at a random position would scale further, but would return a later job while an earlier one is free.

A first version skipped a row whose key changed during the wait; it [now scans again](moved-rows.md).

## Differences that remain

- A lock covers all rows of a value.
- A scan locks its tables under the values that the transaction already holds. So the scan of `SKIP LOCKED` can wait for job 7 in a transaction that has written customer 7.
