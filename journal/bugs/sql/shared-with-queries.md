# References to one WITH query disagreed

Found by an independent model tester of SQL. With `revenue` as a floating-point `sum` per seller,
`WHERE total = (SELECT max(total) FROM revenue)` sometimes returned no row on unchanged data, also with `MATERIALIZED`.

## Cause

Each reference ran a copy of the plan. Shards reply in any order, so `sum` of floats, `array_agg`, and the choice between 1.0 and 1.00
differed between the copies. The parser dropped `MATERIALIZED`.

## Fix

`Plan.Materialize` makes the copies share one run (`SharedRows`, which spills). The analyzer adds it if there are several references and
`Repeatability` finds an order-dependent node. A correlated query shares its rows per run of its subquery.

Sharing every repeated query was rejected. No filter can enter a shared plan, so a read of one shard key value would become a scan of
the table, which `SERIALIZABLE` refuses. For the same reason `MATERIALIZED` on a repeatable query only
[keeps fallible conditions outside](../views/fallible-view-expressions.md).

## Cost

A shared query computes all its rows and columns, as in PostgreSQL. `NOT MATERIALIZED` gives the earlier plan. An independent
model tester measured 219 ms instead of 5.8 ms for a keyed read of such a query over 300,000 rows, and got `25000` under `SERIALIZABLE`.

## Test

`QueryPlanSimulationTest.referencesToOneWithQueryAgree` and `QueryExecutionTest.copiesOfASharedPlanReadItOnce`. The first replaces a
test on three real nodes that passed without the fix. On four cores, so did the original script; its copy with five nodes, where some
shards are remote, shows the bug.
