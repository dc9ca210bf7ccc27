# A restore trimmed stored `char(n)` values

## How it showed

An independent model tester of the operator's tools found that the key `'a '`, which [an earlier cast](../sql/char-cast-trailing-space.md) had stored
in a `char(2)` column, was restored as `'a'` without a warning. Its `text` child no longer joined it.

## Cause

The backup's text pads `char(n)` values, so the restore must trim them.

## Fix

Under feature version 2 a backup has format 2, which neither pads nor trims, also in arrays. Older commands refuse it by its version.

Format 1 stays affected. `'a'` and `'a '` have the same bytes in it, so no restore can tell them apart. A cluster below feature version 2 is still
saved in it, because its own release must be able to restore the backup.

## Test

`BackupRoundTripIT.restoresStoredTrailingSpaces`. `restoresStoredTrailingSpacesFromFormatVersion1` is expected to fail.
