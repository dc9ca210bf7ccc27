# setval reset another session's sequence

Found by an independent model tester of the transactions.

## Symptom

A block created a table with a `serial` column, and another session then created one too. The block's `setval` reset that
session's sequence, which repeated its values.

## Cause

A block predicts the ids of its new objects, and took any published sequence with that id for its own. `nextval` and `REFRESH
MATERIALIZED VIEW` did the same.

## Fix

They consult the catalog from which the block started. A new sequence is published before its first use, even before a look
into the node's cache, and that fails with `40001` if the id is taken. So does the use of a sequence that another session has
renamed.

## Cost

None for a new sequence, since the block's `COMMIT` would have failed.

## Test

`SchemaIsolationSimulationTest.newSequenceIsNotTheOneThatTookItsId`.
