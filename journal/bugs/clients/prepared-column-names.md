# A prepared query returned other columns

## How it showed

Independent model testers of SQL and of the clients found that after a migration, a prepared `SELECT *` returned the stock under the name
`price`.

## Cause

A recompiled statement was accepted if its result types were unchanged. Drivers keep the names from the first description.

## Fix

The names must be equal too, as in PostgreSQL. Otherwise the statement fails with `0A000`, on which pgjdbc prepares it again. The same holds
for `EXECUTE` of a statement that was replaced. A waiting write whose `RETURNING` columns change fails with `40001`.

## Test

`StalePlanSimulationTest`.
