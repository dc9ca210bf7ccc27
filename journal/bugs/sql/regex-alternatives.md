# Alternatives confused letter cases

## How it showed

An independent model tester of SQL found that `'yes' ~ '^(Y|[Yy]es)$'` was false, so a `DELETE` removed the wrong rows.

## Cause

RE2/J 1.8 turns `[Yy]`, and also `(?:Y|y)`, into a case-insensitive literal. When it factors adjacent alternatives, it compares literals
without that flag. Its repository has a later correction of this comparison.

## Fix

The translation puts an alternative that cannot match, U+0000, between any two. Adding that character to each bracket was the first idea,
but misses `(?:Y|y)`. Case-insensitive patterns now spell out both cases instead of using the library's Unicode folding, which collation C
does not have. Both are new implementations under feature version 2, so the upgrade rebuilds the views that use patterns.

## Cost

Alternatives no longer share prefixes, so a list of 1,600 codes matched about 10 times more slowly in one measurement.
A pattern of 9,900 empty alternatives now gets `54001`. A release of RE2/J with the correction would remove both costs.

## Test

`ExpressionSemanticsIT` compares these patterns, and 10,000 random ones, with PostgreSQL.
`CatalogRebinderTest.upgradeBindsCorrectedFunctions` checks what the upgrade rebinds.
