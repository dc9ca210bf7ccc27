# One TRUNCATE ran twice

Found by an independent model tester of the transactions.

## Symptom

A node was paused for 10 s during `TRUNCATE`, while others took 9,600 advisory locks. Its retry emptied the table again, and
removed 100 newer rows.

## Cause

The controller kept the last 16,384 outcomes, and ran any request that had none. For the same reason, a late cancellation
reported `57014` for a change that had taken effect, and the revert of a failed tentative change could undo what had never
happened.

## Fix

A request id is a client id and a sequence number. `CommandHistory` records each client's highest evicted number, and an
unknown request up to it neither runs nor is cancelled. Users get `08007`. Releases and sequence ranges are requested again
under a new id, and a feed whose id was lost is closed by its session. The record of a tentative change ends with its failed
build.

Comparing the cut that the sender had seen with that of the oldest outcome would have needed no new record, but it refuses
the new requests of every lagging node.

## Cost

One record for each client of a running process, and up to one more ledger change per command. The record needs feature
version 2.

## Test

`EvictedOutcomeTest`.

The original script waits for the empty table while the session's node is paused, which a [provisional `TRUNCATE`](../schema-changes/truncate-before-every-shard.md) no longer shows.
A copy that waits until the table is readable kept all 100 later rows in both of its attempts. The `TRUNCATE` got `08007`.
