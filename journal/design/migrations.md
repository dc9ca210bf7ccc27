# Migrations

## Constraints on existing rows

A gateway checks the rows, publishes the constraint, and checks again for the rows written in between. At first the gateway
also held the undo. That left an unchecked constraint in four cases: the gateway crashed; the publication timed out but took
effect; another `ALTER TABLE` intervened; or one transaction added two constraints, so that the second undo named an
outdated table revision.

| Option | Verdict |
| --- | --- |
| Block writes during the check | Blocks a large table for minutes |
| A `NOT VALID` flag in the catalog | Leaves the repair to the user, and `NOT NULL` and `UNIQUE` have no such flag in PostgreSQL 15 |
| The controller records the change as tentative, and reverts it unless the gateway confirms | Chosen |

The undo is derived from the catalogs before and after. If it would discard another session's change, or restore a constraint
that was not enforced meanwhile, the controller removes only the new constraints and the error says so.

## Rollback of published DDL

A block that writes its new table has to publish it first. Other sessions could then write the table too, and a `ROLLBACK`
dropped their acknowledged rows. The publication now carries a lock in the catalog, so every statement that can name the new
table or column also sees the lock. It costs one more catalog version per such block.

## Flyway waits for itself

Flyway inserts history row *n* on a second connection while migration *n* is open. If the migration has written shard key value
*n*, the insert waits for its lock, and the idle timeout aborted the migration on every attempt.

| Option | Verdict |
| --- | --- |
| Lock each table separately | Allows deadlocks, and adds work to every write |
| Exempt the history table by name | Helps one tool under its default name |
| At the idle timeout, release the lock but abort only when another owner uses a related table | Chosen for 0.3.0 |

That broke `FOR UPDATE`, and [locks on table groups](locks.md) have replaced it.

## Whole or not at all

0.3.0 committed only the DDL of 21 of 300 migrations while other sessions altered unrelated tables. A plan can bring a schema version to a
shard's log before its node has that catalog, and the shard took every such difference as a conflict. It now waits for the catalog.
The other orders could also fail after their first irreversible step: by a second check of a constraint, a cancellation or `wait_timeout`.

| Option for rows that precede DDL on their table | Verdict |
| --- | --- |
| Check more, then commit the rows, then the DDL | A violating write or a `CREATE TABLE` of another session can still come in between |
| Publish the DDL provisionally, let the open shard transactions adopt it, check, commit the rows, confirm | Chosen. Other writers of the altered table wait during the second check |

We first assumed that a compensation rarely fails. In the simulator, a concurrent `ALTER` failed the rows and also prevented the undo
in the first migration that we tried. A table lock therefore pins the definitions that an undo, or rows that commit last, depend on.
