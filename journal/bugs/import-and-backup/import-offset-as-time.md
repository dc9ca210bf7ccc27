# Import read an offset as a time

## How it showed

An independent model tester of the import fixes found that `2024-01-31 -0500` was stored as five o'clock. No release had this bug.

## Cause

The rule that reads `31.01.2024-10:30` as a time suspected an offset only after an ISO date, and only with a colon.

## Fix

It also suspects one without a colon, and after any date if the hyphen looks like a sign. Such a value is refused as ambiguous.

## Test

`CsvReadingTest.refusesAnAmbiguousOffset`.
