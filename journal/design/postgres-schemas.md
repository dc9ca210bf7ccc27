# Accepting a PostgreSQL application's schema

## Problem

Real schemas and ORMs failed at their first enum, schema name, expression index or catalog query. Each had to be added without a new case in the shards,
the projector or the page read. The options below were compared by reasoning; none was benchmarked. Behaviour is compared with PostgreSQL 15 by
`enums.sql`, `schemas.sql`, `GrantIT` and `FrameworksIT`.

## Decisions

| Feature | Choice | Rejected | Price |
| --- | --- | --- | --- |
| Schemas | A relation's stored name is `schema.name`, and has no prefix in `public`. | A schema id in every object changes every stored format and lookup. | Sessions with different search paths recompile a statement text that they share. |
| Enums | A value is text: its sort key, a space and its label. Keys, comparisons and views need no catalog. | A number needs the catalog wherever a row is sent, including the page read. The bare label sorts wrongly. | Renaming a label would rewrite the rows, so it is refused. |
| Expression and partial indexes | A dataflow maintains them, like any index without the shard key. | Evaluating them in the shard's write path. | They cannot be unique. An expression that fails on a row fails reads of the index, not the write. |
| Sequences | `CACHE 1`, the default, takes each request's values from the controller, so they are in order. | Ranges per node let a later insert get a lower id, which breaks `ORDER BY id` in applications. | A commit of the controller per request. `CACHE 100` and existing sequences keep ranges. |
| `RESTART IDENTITY` | The sequence gets a new counter id, which a rollback reverts with the rest of the catalog. | `setval` survives a rollback, and would then repeat the ids of the restored rows. A new sequence needs new defaults and grants. | The controller finds a restarted sequence by a scan of the catalog's sequences. |
| Case folding | A new cluster folds Unicode. An upgraded one, and a restore of its backup, keep ASCII. | Changing it in place would change stored view keys and the meaning of checks. | Two behaviours remain. |
| Grants | A new user has no privilege. Existing users keep theirs. | With an implicit `READ`, a grant on one table would restrict nothing. | Scripts need `GRANT READ`. |

## Rows before the primary key

`pg_dump` creates a table without a key, copies its rows, and adds the key last. The key decides the shard, so the rows must move.

A table without a key gets a random `uuid` as its key, in a column that is marked as dropped. `*`, `COPY`, backups and the catalogs already omit such columns, so
shards, projectors and scans needed no change, and such a table can have views and indexes. The first design had a `bigint` with a few shard key values per
statement. That needs a sequence, and atomic commit has since made many values per transaction ordinary.

| Way to add the key | Writes per row, with the load | Why not, or why |
| --- | --- | --- |
| Create a new table, and give it the old name | 2 | Views, grants, sequences and comments name the old id. |
| Lend the old or the new storage id to a helper table | 2 | The shards match a transaction's uncommitted writes to tables by storage id, so `BEGIN; INSERT; ADD PRIMARY KEY` would need a new case in them. Not built. |
| **Copy the rows to a helper table, truncate, and copy them back** | 3 | Only ordinary statements of one transaction (`PrimaryKeyChange`), so rollback, crashes and large loads behave as they are tested elsewhere. |

A provisional rename serves as the lock. The first draft would have checked for an empty table before the change, like a constraint. That check is repeated after the change on
the new storage only, so it would have lost a row written in between.
