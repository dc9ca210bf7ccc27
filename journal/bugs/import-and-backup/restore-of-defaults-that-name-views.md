# A default that names a view made a backup unusable

## How it showed

An independent model tester of the operator's tools found that a backup with `DEFAULT 'v'::regclass`, where `v` is a view, succeeded.
Its restore failed after 120 s with `relation with OID 16387 does not exist`.

## Cause

The restore creates tables before views and indexes, and the catalog refuses a default that names a missing relation.

## Fix

Each stage omits the defaults whose relation it lacks, so a default appears together with its view or index. If an index exceeds a limit and is
omitted, a warning names the default too.

## Test

`BackupRoundTripIT.restoresDefaultsThatNameViewsAndIndexes` and `restoresDefaultThatNamesAnInvalidView`.
