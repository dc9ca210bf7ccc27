# A block in one query string always got a false 40001

Found by an independent model tester of the clients. Feature version 1 did not have it.

## How it showed

`BEGIN; CREATE TABLE settings ...; INSERT INTO versions ...; INSERT INTO settings ...; COMMIT` failed with `40001` on an idle cluster. Sent one at a
time, the statements succeeded.

## Cause

The first write was only queued when the second made the block publish its DDL. The block then asked the shard to adopt the new schema for a
transaction that had not begun there, and the shard reported it as lost.

## Fix

The queued writes are sent before the DDL is published. That costs one round trip in such a block.

## Test

`QueryStringSimulationTest.blockWritesANewTableDirectlyAfterAnOldOne`.
