# An upgrade bound a view in another time zone

## How it showed

An independent model tester of upgrades found that a view's local timestamp changed its meaning, if the view also had that instant and
another with explicit offsets. A second tester showed the same for the step to feature version 2.

## Cause

The session's time zone is not stored, so `TimeZoneSearch` looks for one that reproduces the literals. It compared them as sets.

## Fix

A zone that reproduces them in order is preferred. The comparison of sets remains for plans whose shape has changed.

## Test

`UpgradedTimeZoneTest`.
