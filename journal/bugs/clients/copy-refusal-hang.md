# A session hung after its `COPY` was refused

## How it showed

An independent model tester of the clients found that after a `COPY` got `53200`, the session's next query was never answered.

## Cause

A later CopyData message was refused for memory too. That second error made the connection discard messages until a Sync, which a simple
query never sends.

## Fix

Refused COPY messages outside a `COPY` are ignored, like the accepted ones.

## Test

`SessionEdgeCaseIT.sessionAnswersAfterItsCopyWasRefused`.
