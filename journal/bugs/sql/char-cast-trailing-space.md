# A cast to char(n) kept a trailing space

## How it showed

An independent model tester of SQL found that `'N1 9GU'::char(3)` differed from `'N1'`, so a table held both as primary keys, and no lookup
found the first.

## Cause

Values of `char(n)` are stored without trailing spaces. `Typmods.apply` removed them before it truncated.

## Fix

Under feature version 2, the analyzer casts to `varchar(n)` first. Correcting `Typmods` would have been shorter, but stored plans would then
have computed other rows than their views hold. The upgrade rebuilds such views. It does not change table rows: the changelog has a query
that finds them.

## Test

`ExpressionSemanticsIT` and `CatalogRebinderTest.upgradeBindsCorrectedFunctions`.
