# A replanned write kept its old rows

## How it showed

An independent model tester of SQL found that a `DELETE` that waited while two tables were swapped removed only some of the new table's
matching rows.

## Cause

The new plan was accepted if its source query had the same types, whatever it read.

## Fix

The source must be the same plan over the same storage, and the target must have the same storage. Otherwise the write fails with `40001`.
An added column still lets it continue.

The first version checked the target only for a source query. A second tester showed that a subquery of `INSERT ... VALUES` over a view
needs the same.

## Test

`StalePlanSimulationTest.writeFailsIfItsRowsWouldChangeTheirMeaning` and `sourceRowsSurviveAnAddedColumn`.
