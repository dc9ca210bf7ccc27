# A Query message ended the skipping after a failed write

## How it showed

An independent model tester of the clients found that in the pipeline of a failing `INSERT`, a Query, a `DELETE` and a Sync, the `DELETE`
committed. PostgreSQL skips to the Sync.

## Cause

The queued write failed only while the Query was handled, so the error counted as the Query's.

## Fix

Queued writes run before a Query, and their error counts as that of their Execute.

## Test

`QueryStringSimulationTest.queryAfterAFailedPipelinedWriteIsDiscarded`.
