# A failed query string kept its table and its rows

Found in a review of the manual against the brief, and repeated by hand in psql.

## Symptom

`INSERT ...; CREATE TABLE ...; SELECT 1/0` failed, but the row and the table stayed.

## Cause

DDL outside a block committed at once, with the writes before it. That is what [let set-up scripts](caveats-as-faults.md) write under one shard key
value after each DDL statement.

## Fix

Such DDL is provisional until the end of the string or pipeline, and the earlier writes stay open. They commit early only when a later statement needs
that: it uses another shard key value, reads a view or starts a block. The value of a write is known only while it runs, so the open writes are
detached at that moment, and commit before the next request.

Keeping the DDL private, as in a block, would have blocked nobody. But its ids are then predicted, so applications that start together and run
`CREATE TABLE IF NOT EXISTS` would get `40001`. Committing all values at the end would have broken scripts whose rows reference an earlier part's.

## Cost

A string with several statements holds its locks to its end, as in PostgreSQL: after `CREATE OR REPLACE` of one view, its readers wait while the next
is built. DDL before a `BEGIN` in the same string now belongs to that block, as in PostgreSQL.

## Test

`QueryStringSimulationTest`, and `MigrationIT.rollbackWarnsAboutWhatStaysCommitted`.
