# Import read `10/2-2024` month first

## How it showed

An independent model tester of the operator's tools found that `10/2-2024` became October 2 under `--date-order dmy`.

## Cause

Any text with a hyphen as its fifth character was taken for an ISO date, and passed on unchanged.

## Fix

An ISO date must start with four digits.

## Test

`ImportIT.readsADateWithTwoSeparators`.
