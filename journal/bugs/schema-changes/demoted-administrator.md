# A demoted administrator committed DDL

Found by an independent model tester of the clients.

## Symptom

After `BEGIN; DROP TABLE orders; GRANT ADMIN TO contractor`, that user was demoted. `COMMIT` dropped the table and restored
the privilege.

## Cause

The privilege was checked only when each statement ran, and `COMMIT` needs none.

## Fix

`COMMIT` checks it before either part commits. Each publication also names its author, whom the controller checks until the
change takes effect, so neither a lagging node nor a long build can publish for a demoted user.

## Cost

A query string that demotes its own user after a `DROP TABLE` or `TRUNCATE` fails with `42501`, and that table returns.

## Test

`StatementIT.demotedAdministratorCannotCommitSchemaChanges`.
