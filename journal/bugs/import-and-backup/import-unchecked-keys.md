# Import's validation missed defaulted and long keys

## How it showed

An independent model tester of the operator's tools found that a repeated key with a defaulted column passed validation, so
`--skip-existing` dropped a row with exit code 0. A key over 8 KiB failed only after thousands of rows were written.

## Cause

Only keys whose columns are all in the file were compared, and none was measured.

## Fix

A column with a constant default is left out of the comparison. Every key is measured, without the columns that the file lacks, so a key
that exceeds the limit only through a default still fails during the load.

## Test

`ImportIT.validationFindsDefaultedAndLongKeys`.
