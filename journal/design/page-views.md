# Ranks, subqueries and lists in views

## Problem

Of 26 page definitions of a marketplace, as first written for PostgreSQL, 12 were accepted as views. The others needed top rows per group, subqueries in the select list,
ordered aggregates, `unnest` or `date_trunc`. Now 23 are accepted. Recursion, `now()` and full-text search remain refused.

## Choices

Only the chosen options were built, and none was timed.

| Construct | Chosen | Rejected |
| --- | --- | --- |
| `DISTINCT ON`, `row_number() = 1` | The existing `TopKOperator`, with groups | |
| Other bounded ranks | `RankOperator` ranks the distinct sort keys of a changed group once per step, and rewrites only the rows whose rank has changed | Shifting ranks at each change: an update is a deletion and an insertion, so one sale would twice rewrite a tie of 100,000 products that have sold nothing. A self-join of the first k rows has k² state |
| Unbounded ranks | Refused | One change renumbers a whole partition |
| Scalar subqueries, `EXISTS`, `LATERAL` | One rewrite (`LateralJoin`) lifts the correlated equalities through projections, aggregates and limits, and makes them join keys. An aggregate then becomes a lookup | Running the subquery for each changed row, which needs an index in both directions |
| A scalar subquery that may have several rows | Refused | Counting its rows to raise `21000`, which would make one write fail every read |
| `string_agg`, `array_agg`, `jsonb_agg` | A sorted multiset per group, from which each change rebuilds the result | Editing the result in place saves nothing, since the view stores the whole value again |
| `date_trunc` | The binder passes the session's zone as a third argument. Binding the text again searches for that zone, as it does for timestamp literals | A field in `View`, which the backup format would have to carry |

Ties must break alike in every index, in views on the view, and in the audit. So the stored definition has total orders for `row_number` and for ordered aggregates, and the audit's
batch executor needs no rule of its own.

## Known costs

A rebuilt list is one uninterrupted step of the event loop, up to the limit of a row.

## Plain views, windows and `LATERAL` in queries

Only the chosen options were built, and none was compared by time.

| Construct | Chosen | Rejected |
| --- | --- | --- |
| Plain view | A `View` without an index, whose stored plan the binder puts in place of its scan. Dependencies, renames, grants and backups then work as for any view | Binding its text in each statement, whose names go out of date with a rename |
| Moving frames | Each range of a frame is a queue of two stacks, so a row costs constant time | Subtracting the row that leaves, which `min` cannot do and which keeps a wrong numeric scale. Computing each frame again is quadratic, and remains for floating-point sums, whose result depends on the order |
| `LATERAL` with a limit, an aggregate or another use of the outer row | A correlated `ARRAY` subquery and `unnest`, which reads the keys of a batch of outer rows in one request | The join that views use. It ranks all reviews to show those of 20 products |

A window holds one partition in memory and does not spill.
