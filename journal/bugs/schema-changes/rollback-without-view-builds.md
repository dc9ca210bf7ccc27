# A rollback never restored a table whose view could not be built

Found by an independent model tester of the transactions.

## Symptom

A view had failed on a 12 MB value. After `DROP TABLE ... CASCADE` was rolled back, every statement on the table got `55P03`,
even after a restart.

## Cause

The rollback was an ordinary build, which publishes its catalog only when all its dataflows are ready. It failed and was
repeated forever.

## Fix

A rollback publishes its definitions as soon as a dataflow fails for good, or after 5 s. Its request then waits for the
remaining dataflows, and `MissingDataflows` retries those that failed. The limits on builds and on the catalog's size no
longer refuse a rollback.

Publishing at once was the alternative. It would give `57P03` to every reader that had waited for a refill's lock, even for a
view that builds in milliseconds. After 5 s, readers with the default `lockstep.wait_timeout` have failed anyway.

## Cost

Until a slow view is built, its readers get `57P03` instead of waiting. Its table is usable sooner.

## Test

`SchemaChangeTest.rollbackRestoresATableWhoseViewCannotBeBuilt` and `rollbackRestoresATableBeforeItsSlowViewIsBuilt`.
