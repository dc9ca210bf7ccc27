# A restored sequence repeated values beyond 2^63 from its start

## How it showed

An independent model tester of the operator's tools found that a sequence from -9e18 that had reached 9.99e17 continued at 2.24e17
after a restore.

## Cause

`lockstep.sequences`, which the backup reads, computed the distance from `START` in saturating 64-bit arithmetic. So did `setval`, which the
restore calls. `nextval` was exact.

## Fix

Both use exact arithmetic in `Sequence`. `setval` refuses a value whose number of increments does not fit the 64-bit counter, which needs an
increment of 1 or -1. It used to set another value silently. An existing backup keeps its wrong value.

The tester also saw a restore take a second for each used sequence. That is the wait of `setval` for the ranges of other nodes to expire. It
changes no result, so it stays, and the manual states it.

## Test

`BackupRoundTripIT.restoresSequencesWhoseDistanceFromStartOverflowsALong`.
