# A restore removed the trailing spaces of `bpchar`

## How it showed

An independent model tester of the operator's tools found that `'a  '` in a `bpchar` column without a length came back as `'a'`, with exit
code 0. No release had this bug.

## Cause

`TextFormat.parseStored` drops the typmod, which is also what marks the variant that keeps its spaces.

## Fix

That variant is read unchanged.

## Test

`BackupRoundTripIT` has such values.
