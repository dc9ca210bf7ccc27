# DDL destroyed a table of another name

Found by an independent model tester of the transactions.

## Symptom

A block ran DDL, another session swapped `prices` and `prices_staging` by renames, and the block's `TRUNCATE prices_staging`
emptied `prices`. `DROP` did the same, and so could one statement on a lagging node.

## Cause

DDL finds its relations in the gateway's catalog, which a block freezes at its first DDL. The controller applies it by id,
and only `AlterTable` checked a revision.

## Fix

`TRUNCATE` and `DROP TABLE` start with an unchanged `AlterTable`, which checks and raises the revision. A controller of the
previous release enforces that too.

Views, indexes and sequences have no revision, so each request also carries `ChangePreconditions` with the names of the
relations that it changes or starts to use. An older controller ignores that field, so it needs no feature version. The names
of inputs are checked only when a build starts; otherwise a rename would discard hours of building. Outside a block the
statement is bound again.

A first version also bound a statement again after a shard's similar `40001`, when its DDL was already published.
`SchemaTransactionSimulationTest` caught that.

## Cost

A block fails with `40001` if another session has altered or truncated the table that it drops or truncates.

## Test

`SchemaIsolationSimulationTest.blockFailsAfterItsTableWasRenamed`, `blockFailsAfterItsSequenceWasRenamed` and
`delayedStatementIsBoundAgainAfterARename`.
