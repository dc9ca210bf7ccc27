# The driver reported 57P03 for a committed write

## How it showed

An independent model tester of the clients found that while a cluster stopped, committed inserts failed with `57P03` or `08001`.

## Cause

The exception of a failed reconnection replaced the outcome of the statement.

## Fix

A failed reconnection closes the JDBC connection, and the statement keeps its own result or error.

## Test

`RoutingDriverIT.failedReconnectionDoesNotReplaceTheResultOfAWrite`.
