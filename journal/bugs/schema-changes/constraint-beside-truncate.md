# A constraint was added over violating rows

Found by an independent model tester of the transactions.

## Symptom

Another session truncated and refilled a table during `ADD UNIQUE`, `ADD CHECK` or `SET NOT NULL`. Both succeeded, and the
new rows violated the constraint.

## Cause

`TRUNCATE` kept the table's revision, and `ConstraintCheck` took any table with another storage id for one that its own
transaction had emptied.

## Fix

`TRUNCATE` [raises the revision](ddl-after-a-rename.md). `ConstraintCheck` fails if another session has replaced a table's
storage, which also ends false `23503` errors after a parent's refill. Outside a block the statement starts again.

## Cost

Such a block fails with `40001`.

## Test

`SchemaIsolationSimulationTest.constraintIsCheckedAgainstTheRowsAfterAConcurrentTruncate` and
`foreignKeyIsCheckedAgainstTheParentAfterAConcurrentTruncate`.
