# A prepared write failed after a column was widened

## How it showed

An independent model tester of the clients found that a named `INSERT` without declared parameter types got `0A000` on every execution after
`ALTER COLUMN ... TYPE bigint`. PostgreSQL continues.

## Cause

Each compilation inferred the parameter types anew, and a difference from the first was refused.

## Fix

After such a difference, the statement is compiled with its first types as declared ones.

## Cost

That session no longer shares the plan with others.

## Test

`StalePlanSimulationTest.preparedWriteKeepsItsParameterTypesAfterAColumnIsWidened`.
