# A volatile function in FROM ran once per row

Found by an independent model tester of SQL. `INSERT ... SELECT id, batch_id FROM orders, nextval('ids') AS batch_id` stored a
different `batch_id` in every row.

## Cause

`FromBinder` planned every function after another item as lateral, whether or not its arguments read that item.

## Fix

A volatile call without a lateral reference is now a relation of its own, in a cross join. Other calls keep their plan, which has the same result.

## Cost

None measured; such a statement makes fewer calls.

## Test

The three rows with "in FROM" in `sql-differences.csv`.
