# Binding a view again shifted its columns

Found by an independent model tester of the operator's tools. A view addressed the columns of `SELECT * FROM lower_view JOIN ...` by
position, and the lower view later got another column. After the upgrade to feature version 2, or the restore of an older backup, the view
showed the id in place of the stock. Nothing reported it.

## Cause

A stored plan does not say how many columns `*` stood for. `ViewRebinder` took the first count with which the query read no further columns
of the lower view. A column that only shifts the others is pruned, so the current count passed.

## Fix

It now binds each count under the stored feature version, and takes the one that reproduces the stored plan. A plan of 0.3.0 may have no
such count. Then it keeps the candidates that read the same columns and call the same functions, and makes the view invalid if they still differ.

Two related faults are fixed with it. An unused `WITH` query whose table was renamed or dropped blocked the upgrade; it now fails only if
it is referenced. And a check was bound with its columns' current types, which dropped the cast from `varchar` to `char(n)` after a
widening to `text`; it is now bound with the types that its stored condition has.

## Cost

A view on a view whose last columns it does not read is bound at least twice, and at most 512 times.

## Test

`CatalogRebinderTest`: `appendedColumnDoesNotShiftPositions`, `positionIsRecoveredFromAPlanOfAnotherBinderOrRefused`,
`unusedWithQueryMayNameARemovedTable` and `checkOfAWidenedColumnKeepsItsCasts`.
