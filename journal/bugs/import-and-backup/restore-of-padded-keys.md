# A backup with repeated `char(n)` keys could not be restored

## How it showed

An independent model tester of the operator's tools found that a table with the keys `'ab'` and `'ab cd'::char(3)`, which [earlier
casts](../sql/char-cast-trailing-space.md) stored apart, was backed up with exit code 0. Its restore stopped with `23505`.

## Cause

The backup's text pads both values alike.

## Fix

After such a violation, the restore loads that table again, appends spaces to each repeated key, and warns. Searching every backup for such
keys first would take memory for all keys of all tables with `char(n)`.

The backup does not say which of two rows had the space, so they may swap it. Both print alike. [Format 2](restore-trims-char-values.md) does say it.

## Test

`BackupRoundTripIT.restoresKeysThatDifferOnlyInTrailingSpaces`.
