# Random statements against PostgreSQL

## Problem

0.3.0 ignored a range on the shard key in `UPDATE` and `DELETE`, and deleted rows outside it. Random tests covered views and queries, but
their writes always fixed the shard key and had one row. Other faults needed more than 4,096 rows in one statement.

## Decisions

The rejected options were weighed by reasoning and not built, unless a number is given.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How to reach batch boundaries | `TuningConfig`, with sizes of a few rows derived from a seed | Large tables: comparing all contents after each transaction would dominate the run |
| Whether a refusal is justified | A row trigger in PostgreSQL reports the shard key values of the same statement, and can skip rows so that no constraint ends it early | Accepting every `25000`: under `single_key`, the ignored range often showed only as a wrong refusal. A second query for each form of statement repeats the generator |
| A partial `per_key` commit | The trigger lets PostgreSQL repeat the statement for the changed values. Bulk writes and pipelines are only checked against their values and the constraints | Ending the seed, which would end most `per_key` seeds within a few dozen transactions |
| Unoptimized plans | The same condition inside `CASE`, over subqueries with `LIMIT`, which no correct planner can narrow | A server switch, which every planner would have to honour, and which production would carry |
| Repeated prepared statements | Separate random streams for a statement's shape and for its values | Stored templates, which DDL invalidates |
| Unique columns in a multi-row `UPDATE` | Only idempotent assignments, whose outcome does not depend on the row order | Allowing either outcome |

Wrong guesses: pgjdbc's `createSimpleQuery` splits a query string into separate transactions, which first looked like lost atomicity. One
session is bound by the latency of cuts, not by CPU: 3 concurrent seeds compared about 150 requests a second, and 40 to 54 compared 540 to 770, on a shared
machine. Running seeds concurrently was meant only for speed, but their unrelated DDL exposed three of the faults below.

## On 0.3.0

All 6 seeds failed within 218 statements, 5 of them on `unnest` of several arrays. With that form disabled and `TuningConfig` added to 0.3.0,
69 of 72 seeds failed within 14,806 statements. A seed ends at its first difference, so frequent faults mask rare ones.

| Known fault | Found |
| --- | --- |
| A range on the shard key is ignored | Yes, also by the comparison with the unoptimized plan |
| A table read on another connection misses an acknowledged write | Yes |
| A statement ends at each shard call, so references fail and cascades lower the row count | Yes |
| Unrelated DDL fails a transaction, and a migration commits half | Yes |
| A literal typed twice, a subquery that sees its own statement, an upsert that updates a row twice, a key change refused after a commit | Not identified among the first differences |

## New faults

| Input | Result | Cause |
| --- | --- | --- |
| `BEGIN; DROP COLUMN a; ADD COLUMN b; SELECT; ROLLBACK`, where `a` was added with a default | Reads through a maintained index returned null for `a` in older rows | Dropping a column discarded its missing value, and the rollback did not rebuild the index. It took 1.3 million statements to find |
| A pipeline of two writes that meets a schema change | `55P03` after the wait timeout | Only the first write was planned again |
| `ADD COLUMN` with a `bytea` default | `ROLLBACK` kept the column; unrelated DDL gave `40001` | The table did not equal its decoded copy |
| `$1 BETWEEN a_varchar AND a_char` with trailing spaces | Other rows matched | The parameter became `varchar`, not `text` |
| A `per_key` `COPY` whose rows reference later ones | `23503` | It was taken for a statement of one row |
| A block that creates a table and adds a constraint beside other DDL | `42P01`, not `40001` | The change was applied before its predicted ids were checked |
| `unnest` of several arrays; `'9999999.99'::smallint` | `0A000`; `22P02`, not `22003` | Not implemented; the order of two checks |
| Any statement at the end of a chain of foreign keys (never released) | `42P01` | A statement's catalog lacked part of its lock group |

The regression test for `unnest` also showed that metering made array subscripts take linear time, which was never released either.

## The long run

The servers were the named commit plus the fixes above that existed by then. Statements are those sent to Lockstep and compared, with each member of a batch or
pipeline and with transaction control, but without the reads of all contents and the unoptimized queries. In each run about 86% of the requests
succeeded and 30% changed or returned rows.

| Commit | PostgreSQL | Tuning seed | Seeds | Requests | Statements | Failed seeds |
| --- | --- | --- | --- | --- | --- | --- |
| d10c182b | 15 | 4 | 128 | 145,642 | 172,663 | 2: the parameter type, the predicted ids |
| d10c182b | 15 | 11 | 160 | 310,666 | 369,103 | 5: the same two faults |
| 15ced5dc | 18 | 12 | 160 | 312,944 | 372,366 | 1: the predicted ids |
| 15ced5dc | 15 | none | 160 | 316,730 | 376,369 | 1: the missing value |
| 2b4dd03b | 18 | 14 | 162 | 318,765 | 378,801 | 0 |
| c1ac445e | 15 | 15 | 162 | 318,445 | 377,988 | 0 |

That is 2,047,290 statements in 43 minutes, on about 7 cores. Only the last run had every fix.

## The run for 0.4.0

These runs used the server of bbc02a84 and fresh seeds of 1,200 transactions, and took 20 minutes on four shared cores. About 87% of the requests succeeded, and 30% changed or returned rows.

| PostgreSQL | Tuning seed | Seeds | Requests | Statements | Failed seeds |
| --- | --- | --- | --- | --- | --- |
| 18 | 72 | 7200000 to 7200035 | 72,429 | 85,675 | 2: the reference to a row's own old key |
| 18 | none | 8200000 to 8200035 | 71,628 | 84,868 | 0 |
| 15 | 73 | 7300000 to 7300035 | 71,706 | 85,059 | 0 |
| 15 | none | 8300000 to 8300035 | 70,736 | 83,813 | 1: the subquery without a matching row |

That is 339,415 statements. An earlier attempt on PostgreSQL 18, from seed 7100000, was stopped after about four minutes and 17 failed seeds. Of those, 15 met that version's new SQLSTATE for `RESTRICT`, `23001`, which the test
now reads as `23503`. The other two are the last rows below. In no case did both servers succeed with different rows.

| Seed | Statement | PostgreSQL | Lockstep | Status |
| --- | --- | --- | --- | --- |
| 7200009, 7200029 | An `UPDATE` changes a row's key and sets its foreign key to the old one, under `ON UPDATE CASCADE` | Succeeds | `23503` | A known issue |
| 8300010 | An `UPDATE` that matches no row assigns a subquery whose value overflows the column | Succeeds | `22003` | Documented: the subquery runs anyway |
| 7100015 | An `UPDATE` moves some rows of a cycle of references, and the cascades move the rest | `23503` | Succeeds; a replay left no orphan | Documented: actions precede checks |
| 7100023 | An upsert inserts a unique value that a later row of the statement frees | `23505` | Succeeds; a replay left no duplicate | Documented: a global index is checked at the end |

`DocumentedDifferences` does not know these cases, since a rule for them would also excuse a missed constraint or a wrong error. So a long run can fail on one of them.
