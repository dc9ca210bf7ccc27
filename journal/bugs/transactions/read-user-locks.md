# A read-only user could block writers

## How it showed

An independent model tester of the clients found that a user with only `READ` held the exclusive lock of a shard key value by selecting its
row under `REPEATABLE READ`.

## Cause

That level locks at the first read unless the transaction is declared `READ ONLY`.

## Fix

Such a user's block reads at one cut instead, which is as repeatable and needs no lock. Refusing the level would have broken reporting tools
that set it.

## Test

`StatementIT.repeatableReadOfAReadOnlyUserBlocksNoWriter`.
