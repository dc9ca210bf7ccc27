# A view's LIMIT ignored the order of a limited subquery

Found by an independent model tester of the core.
`SELECT * FROM (SELECT id ... ORDER BY sales DESC LIMIT 20) best WHERE in_stock LIMIT 3` returned the best sellers as a query,
and the lowest ids as a view. The audit passed, because it runs the same stored plan.

## Cause

`Optimizer.normalizeSorts` ordered a limit by all columns unless a sort was directly below it. The first suspect,
`PlanCompiler.findOrder`, only follows that plan.

## Fix

From feature version 2, `InheritedOrder` carries the subquery's sort columns up to the outer limit and sorts by them there.

## Cost

The outer operator stores the sort columns. An existing view keeps its stored plan until it is created again.

## Test

`NestedLimitSimulationTest`.
