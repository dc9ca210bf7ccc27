# Sending a pipelined transaction as one request

## Problem

A checkout is `BEGIN`, an `UPDATE`, one to three `INSERT`s and `COMMIT`. Run statement by statement, it makes three to
five round trips to the shard's leader while holding the customer's lock. One request is enough if the client has sent
them together. But the protocol promises each reply in order, and that nothing after a failed statement has any effect.

## Options

| Option | Assessment |
| --- | --- |
| Run each statement at once | Exists anyway, for interactive transactions. [client-interfaces.md](client-interfaces.md) has its cost. |
| Scan the input for a complete `BEGIN ... COMMIT` | Not built. It depends on where TCP splits the stream, needs a second message parser, and misses implicit transactions. |
| Queue writes, and handle later messages speculatively | Chosen. |

An Execute of a write only queues it and marks the output buffer. Later Parse, Bind and Describe messages run normally,
with their output held back. `COMMIT`, Sync, Flush or any other statement sends the queue, and the results are spliced in
at the marks. After a failure, the output beyond the mark is discarded and later Parse messages are undone. The same code
serves explicit blocks, JDBC batches and multi-statement query strings.

## How it was checked

`ProtocolDifferentialIT` sends seeded conversations (pipelines, both protocols, errors, savepoints, suspended portals) to
Lockstep and to PostgreSQL and compares the replies. It found two differences in the first 13 seeds: a failed block must
refuse a statement before describing it, and a simple-protocol write describes its `RETURNING` rows only if it succeeds.
After those fixes, 1,000 seeds were equal.

The sections of PostgreSQL's protocol documentation on the extended query, COPY, cancellation, termination and SSL were
compared with the code. One difference remains: closing a statement leaves its portals open until the transaction ends.

## What went wrong

Every example-based test passed while cancellation had two races. Random statement timeouts, cancel requests and
disconnects found both within seconds; `InterruptionIT` keeps the timeouts and disconnects.

- A cancellation ran a copy of its listener list. The first listener ended the statement and reset the cancellation, and
  the next one, that of a `COPY`, threw on the event loop, which stopped the node.
- A cancellation rolled back the shard transaction while a statement was in flight, and that statement then reported
  success. Now only lock waits are rolled back, which also lets a savepoint survive a timeout.

The first design for DDL in a block applied it as soon as any statement touched rows. That would have refused a migration
that drops a table and then updates its version row, so it is now applied early only for statements that touch a changed
relation.
