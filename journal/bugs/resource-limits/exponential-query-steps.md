# Three steps of a query took exponential time

An independent model tester found that a `SELECT` with 48 chained joins of a 5-row table blocked its node's event loop.

## Cause

The planner was suspected, but a thread dump showed `close`. `AdaptiveJoinOperator` closed its left input and then its output, which
closes the same input. 20 joins took 1.7 s and 24 took 5.7 s.

A trial of 19 deeply nested query shapes, each as a query, an `EXPLAIN` and a view, found a second case. `ScanQuery` substituted 40
projections of the form `n + n` into each other, although the optimizer had refused to. The query timed out, and its `EXPLAIN` ended the node.
By reading, `UniqueKeys` tested the left input of each join twice.

## Fix

The operator closes either its output or its inputs. `ScanQuery` stops where a substitution would repeat over 1,000 nodes, and the
gateway computes the rest. `UniqueKeys` memoizes its results, which are the same as before.

## Cost

None for other queries. 140 joins take 2 s on a cold node.

## Test

`QueryPlanSimulationTest.runsLongChainOfJoins` and `runsNestedProjectionsThatRepeatAColumn`, and `IndexLayoutTest.infersUniquenessOfALongChainOfJoins`.
