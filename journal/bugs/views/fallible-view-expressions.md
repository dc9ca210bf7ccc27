# Views evaluated expressions that their queries skip

Found by an independent model tester of views. Valid rows made reads fail in two ways:

- `CASE WHEN o.quantity > 0 THEN o.total / o.quantity ELSE p.price END` over a `LEFT JOIN` gave `22012`.
- `WHERE number > 10` over a view that computes `value::integer AS number` for some rows gave `22P02` for the rows that it excludes.

## Cause

`LayoutPlanner` stored each operand that needs no lookup as a spine column, so the projector computed it for every row. And after
inlining the lower view, `FilterPushdown` substituted the cast into the upper filter, and moved that below the lower view's join.

## Fix

An operand that can fail is now computed by the read, unless the whole output is stored. That is compiler version 4. Listing only the
lazy positions was rejected, because `AND`, `OR`, `IN` and row comparisons skip operands too.

Inlining wraps each lower view in `Plan.Materialize`, and so does `WITH ... AS MATERIALIZED`. A conjunct enters it only if neither it nor
the definitions of its columns can fail (`FallibleColumns`). The node is removed after the pushdown, so the other plans are unchanged.
`ScanQuery` no longer merges two such filters into one `AND`, which evaluates its second operand when the first is null; the audit would have failed.

Both take effect at feature version 2. Its upgrade compares the plan and layout of every view, not only of those whose definition changed.

## Cost

The upgrade rebuilds the affected views. Reads compute the fallible operands. A fallible filter above a lower view's inner join makes that
join flat, because only the join knows which rows the filter may see.

## Test

`ViewEvaluationSimulationTest`, `FeatureUpgradeTest.version2RebuildsOnlyTheViewsThatEvaluateTooMuch`, and the guarded views of `RandomViewsIT`.
