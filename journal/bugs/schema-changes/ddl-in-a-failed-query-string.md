# A failed query string kept its table and its rows

Found in a review of the manual against the specification, and reproduced in psql.

## Symptom

`INSERT ...; CREATE TABLE ...; SELECT 1/0` failed, but the row and the table stayed.

## Cause

DDL outside a block committed at once, with the writes before it. That is what [let set-up scripts](../../design/caveats-as-faults.md) write under one shard key
value after each DDL statement.

## Fix

Such DDL is provisional until the end of the string or pipeline, and the earlier writes stay open. They commit early only when a later statement needs
that: it uses another shard key value, reads a view or starts a block. The value of a write is known only while it runs, so the open writes are
detached at that moment, and commit before the next request.

The first version committed only the rows. An independent model tester showed that this lost data: after `CREATE TABLE b; INSERT INTO b SELECT ...;
DELETE FROM a ...`, a later error kept the deletion and dropped `b`. An early commit that changes a surviving table now commits the DDL too, and so does `BEGIN`.
That cannot include a drop, which an error must still undo. Splitting the undo record at the first drop would have solved this, but shards and sequences
would have to retain the state in between. So a script that is known to commit in parts is divided before its first drop, and any other is refused if it comes to that, unless it has [moved data](../transactions/moved-rows-and-early-commits.md).

Keeping the DDL private, as in a block, would have blocked nobody. But its ids are then predicted, so applications that start together and run
`CREATE TABLE IF NOT EXISTS` would get `40001`. Committing all values at the end would have broken scripts whose rows reference an earlier part's.

## Cost

A string with several statements holds its locks to its end, as in PostgreSQL: after `CREATE OR REPLACE` of one view, its readers wait while the next
is built. A script gets `25001` if its first part relaxes a constraint, then drops something, and then
uses another shard key value.

## Test

`QueryStringSimulationTest`, and `MigrationIT.rollbackWarnsAboutWhatStaysCommitted`.
