# ConcurrentLookupTest missed a key once

## How it showed

On a loaded machine, `findsPublishedKeysWhileBucketsSplit` once did not find a published key. In the product that would be a wrong join result.

## Cause

The test was wrong. A reader that must not block gives up on a bucket whose writer is suspended during an edit, sets `BlockAccess.hasMissed`, and sees the
bucket empty. The product's readers then discard the result and repeat the read, but the test counted it. With 12,000 tables on two cores it missed three
keys, each with `hasMissed` set.

## Fix

The test repeats such a lookup. It still fails if `LookupBatch.tryFindRows` does not follow a split.
