# A view with many joins stopped the controller

## How it showed

An independent model tester of the views found that a view with 52 joins on computed keys stopped two of three nodes. The time doubled with
every two joins.

## Cause

`Factoriser` factorised a join's left input to try a lookup, and again if that failed.

## Fix

It remembers the result for each input and set of flat columns, which leaves every existing layout as it is. That is not enough if each join
computes its key from another column, because the sets then differ. So the controller counts the repeated steps of a new index, and creates
it flat beyond 1,000. That choice is stored in the dataflow's definition, so all releases derive the same layout.

## Cost

Such an index has no lookups, so a change of a joined row rewrites all rows that show it.

## Test

`IndexLayoutTest` plans both forms with 140 joins. Both timed out before.
