# A partial commit was reported as 53200

## How it showed

Two independent model testers found that a bulk write which ran out of memory after some of its batches failed with `53200`. The documented
retry duplicated those rows.

## Cause

Only five listed codes were replaced by `08007` after a partial commit.

## Fix

After a partial commit, the code is `08007` by default. The exceptions are cancellations and the classes that blame the statement or its
data. The manual recommends no retry for those, and loaders rely on codes such as `23505`. Every message still ends with what was committed.

## Test

`PartialCommitsTest.onlyErrorsThatTheClientCausedKeepTheirCode`.
