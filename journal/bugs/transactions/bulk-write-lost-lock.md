# A bulk write outlived its FOR UPDATE lock

Suspected from the code, and shown by an independent model tester of the core. Under `per_key`, a block read a row with `FOR UPDATE`
and then upserted 200,000 rows under that value. After a leader change, another session's update was acknowledged, and the remaining
batches overwrote it.

## Cause

A batch names the session's locks so that they do not block it. Nothing checked that they still existed.

## Fix

Such a batch first runs without committing, which gives it locks of its own. `BatchTransaction` then confirms the session's locks, and
commits only if they are held, so no other transaction can have come between. Otherwise the statement fails, and is not retried.

A check by the shard would save two requests, but would not protect a write on a leader of the previous release.

## Cost

A batch under a value that its session has locked takes three requests instead of one. Such a statement now fails after a leader
change, with `08007` if it has committed rows.

## Test

`PerKeyAtomicitySimulationTest.bulkWriteCommitsNothingUnderALockThatItHasLost`.
