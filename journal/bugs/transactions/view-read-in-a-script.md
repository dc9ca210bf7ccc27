# Reading a view committed a script's earlier writes

A known issue, left by [the fix for DDL in a failed query string](../schema-changes/ddl-in-a-failed-query-string.md).

## How it showed

`INSERT INTO orders VALUES (1); CREATE MATERIALIZED VIEW ids AS TABLE orders; TABLE ids; SELECT 1/0` failed, but the row stayed.

## Cause

Views have only committed rows, and a set-up script expects its rows in the view that it has just created. So the read committed them.

## Fix

While the script has used one shard key value, a statement that reads an affected view is bound a second time, with each view replaced by its
query. Table reads see the transaction's own writes, so nothing has to commit. A script with several values commits in parts anyway, and is unchanged.

Reading the stored view without the writes, as a block or a string without DDL does, was rejected. Scripts that worked would have returned, or
copied, too few rows without an error.

## Cost

That read costs as much as the view's query, with the statement's filters, and locks the view's tables under the script's value.

## Test

`errorRollsBackAWriteBeforeDdlAndAViewRead` and `viewAfterDdlShowsTheUncommittedWritesOfItsScript` in `QueryStringSimulationTest`.
