# Which caveats were faults

Before 0.3.0 every warning, documented difference and safety option was reread under one rule: a wrong result, lost data or a
leak under default settings must be fixed or refused, not documented. The method was to read the analyzer, the functions and the
session code, write a probe for each suspicion, and run it on three processes and on PostgreSQL 18.

Probes written from the source found far more than random ones. 327 of them showed about 25 kinds of difference. 3,356 random
statements over 41 views of 18 column types showed no wrong row, and two needless refusals.

## The padding of char(n)

`char(n)` is stored trimmed and padded on output, from its typmod. The manual admitted that `coalesce` lost the padding. So did `CASE`,
`UNION`, arrays, `concat`, `octet_length` and `to_jsonb`, and `LIKE` selected other rows than PostgreSQL.

| Option | Why or why not |
| --- | --- |
| Store values padded | Changes stored rows and keys, and every comparison and key would need the type |
| Keep the typmod through `coalesce` | Pads the literal too, and fails for two lengths |
| Refuse mixed lengths | Refuses `GROUP BY coalesce(country, 'none')` |
| **A second `bpchar` type whose values keep their spaces** | The analyzer trims it before a comparison or a key. Stored data and stored plans keep their meaning |

A group shows the `min` of its padded keys. Only an index on such a column is refused.

## Stored expressions

The first version of the new regular expression rules applied them when a pattern was evaluated. That also hit stored constraints and views:
a 0.2.0 backup with `CHECK (w ~* '^[a-zäöü]+$')` no longer restored. A function now has a revision in its stored signature, and old expressions
keep the first. Small corrections such as that of `quote_ident` have none, since a rebuild migrates their views.

## DDL in a query string

PostgreSQL rolls back `TRUNCATE t; INSERT INTO t ...` when the insert fails. Lockstep had committed the `TRUNCATE` and sent a warning.

Treating every query string as a block would have refused ordinary set-up scripts, which create tables and write under several
keys. Deferring only the DDL that discards data kept the rows, but refused that very script with 25001. Such DDL is now
[provisional](provisional-ddl.md).

## Reads inside writes

`INSERT ... SELECT` scanned at the session's own cut. Directly after a commit through another node it stored the old value in
159 of 200 attempts. A stale `SELECT` can be repeated, but a stale copy stays, so the table scans of a write now cover all acknowledged
writes. They needed every shard already. Its view reads keep the session's token, so that they need no shard.

## Found outside the caveats

- `gen_random_uuid()` used the event loop's `SplittableRandom`, whose state follows from its output.
- The routing driver answered `currval` from another socket than the `INSERT` had used. Not routing statements with `nextval` would
  have cost most inserts a hop, so the server reports the values and the driver carries them.
- The driver merged a token from a cookie into the token that the whole pool shares.

## Left as they are

| Caveat | Reason |
| --- | --- |
| A read-only transaction gets `40001` on a view that merges cuts | The error is definite. At the view's own older cut, the other views would fail instead |
| A corrupt store stops the node | Its peers keep serving, and the next start repairs it through the tested restart path |
| Without a certificate, a client beyond loopback may decline TLS | The default address is loopback, and SCRAM never sends the password |
| Ambiguous groups of a regular expression divide a match as RE2 does | RE2 has no POSIX submatches, and refusing alternation would refuse common patterns |
