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
| Case folding | A new cluster folds Unicode. An upgraded one, and a restore of its backup, keep ASCII. | Changing it in place would change stored view keys and the meaning of checks. | Two behaviours remain. |
| Grants | A new user has no privilege. Existing users keep theirs. | With an implicit `READ`, a grant on one table would restrict nothing. | Scripts need `GRANT READ`. |

## Not built: rows before the primary key

`pg_dump` creates a table without a key, copies its rows, and adds the key last. Flyway's `baseline` does the same with one row. The key decides the shard, so the rows
must move. The intended design:

1. A table without a primary key gets a hidden, unique `bigint` key, which `*`, `COPY` and the catalogs omit. It can have no views and no foreign keys.
2. All rows of one statement share a few shard key values, so that a `COPY` is a transaction within the limits of [atomic commit](atomic-commit.md).
3. `ADD PRIMARY KEY` on such a table locks it, allocates a new `storageId` as `TRUNCATE` does, and copies the rows with a bulk write, which finds duplicates.
   It commits through [provisional DDL](provisional-ddl.md), so that an error or a crash keeps the old storage.

This writes every row twice. Reading the dump ahead to learn the keys would avoid that, but only in a command of our own, not through `psql`.
