# A power of a number near 1 stopped the event loops

## How it showed

An independent model tester of SQL found that `power(1.00000000000000001, 1e26)` stopped the cluster, and that a smaller exponent gave 23
right digits of 391. Another found that `sqrt` rounded twice.

## Cause

The length of the result was estimated from the base as a `double`, which is 1. The limit and the work meter saw a small result, and
rounding then expanded 434 million digits. A negative exponent did the same.

## Fix

The estimate uses the distance from 1. Feature version 1 uses it only to refuse or zero results beyond the range of `numeric`. Version 2
also takes its precision from it, computes logarithms near 1 to a relative accuracy, and truncates the guard digits of a root.

## Test

`NumericFunctionsTest`, which timed out before, and `ExpressionSemanticsIT`.
