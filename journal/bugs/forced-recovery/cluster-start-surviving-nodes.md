# `cluster start` refused `--surviving-nodes`

## How it showed

An independent model tester of the operator's tools found that the documented forced recovery of a local cluster exited with "was created
with --surviving-nodes null".

## Cause

The option was stored and compared like one that creates a cluster.

## Fix

It applies to one start, like `--unsafe-accept-data-loss`.

## Test

`ForcedRecoveryIT`.
