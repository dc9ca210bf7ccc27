# An implicit index missed equal values

## How it showed

An independent model tester of the views found that a view whose first column is an `interval` returned no row for `= '48 hours'` if it
stored `'2 days'`, and likewise for `jsonb`. `verify` passed, because the stored rows were right.

## Cause

Declared indexes refuse these types, but the implicit index takes any first column. `AccessPathAnalyzer` turned the comparison into a range
of bytes, and removed it from the filter.

## Fix

Such a column is never a key bound. A canonical key encoding would have kept the lookup, but needs a rebuild and a feature version, whereas
this corrects existing views at once.

## Cost

A read by such a column scans the view.

## Test

`ViewScenariosIT.implicitIndexFindsEverySpellingOfAValue` tries eleven types. Two failed before.
