# The HikariCP recipe for `'latest'` was rolled back

## How it showed

An independent model tester of the clients found that with `autoCommit=false`, 90 of 200 reads were stale.

## Cause

The recipe ran `SET` as `connectionInitSql`. The pool leaves that transaction open, and its first rollback undoes the setting, as in
PostgreSQL.

## Fix

The recipe passes the setting in the start-up packet.

## Test

`DriverSessionIT.hikariRecipeReadsLatestWithoutAutoCommit` follows the new recipe. The original script has the old recipe in its source, so
it still shows stale reads.
