# Other sessions saw uncommitted DDL, and a rollback could keep it

Found by an independent model tester of the transactions.

## Symptom

Other sessions read an uncommitted column, and got `42P01` for an uncommitted `DROP TABLE`. A crash kept an uncommitted `CREATE TABLE`. `ROLLBACK`
kept a renamed column while another session refilled a child table. `ADD FOREIGN KEY` gave a false `23503` during a refill of the parent.

## Cause

There were three ways to undo DDL. The gateway's compensations died with it, and other sessions' locks could refuse them. Readers waited only for new and
truncated tables, and only after binding.

## Fix

All uncommitted DDL is [provisional](../../design/provisional-ddl.md), and the gateway has no undo of its own, at any feature version. The controller keeps its
handlers for the gateways of the previous release.

A statement is bound against the published catalog, because the shards enforce that one. It waits if its plan uses something that a rollback would
change, if it fails only because of uncommitted changes, or if `IF [NOT] EXISTS` would decide differently without them. System views and catalog
functions show the catalog with the undo applied. They wait only while a transaction commits a change of their result, because its rows may already be visible.
The first version made all of them wait, and so every `nextval` too. It also kept a sequence's id across its wait, and reset a renamed one. An independent
model tester found both.

| Option | Verdict |
| --- | --- |
| One lock for all DDL, taken before binding | A view that builds for an hour, or one idle block, would stop every `TRUNCATE` in the cluster. Not built |
| Bind other sessions against the catalog with the undo applied | Shards would accept their plans, without the new constraints, and the old views have no dataflows. Not built |
| **Exclude each other per relation** | A change waits if it alters or starts to reference what another transaction has changed or locked, or if its own lock would cover that |

The same tester found that a queued upsert could still be skipped by an uncommitted unique index, and that rolled-back DDL ended running feeds. A write
that is planned again now checks the same locks as a new one, and a feed holds back its changes until the transaction ends. A backup whose sequence is
dropped meanwhile gets `40001`, and so starts again.

The table's last rule also makes the pin of a two-part commit wait for another transaction's rollback, which used to bypass it. A provisional change that
arrives after its own rollback is refused. A stale binding is recognized by a constant detail instead of the end of its message.

## Cost

Reads and writes that use a changed relation wait, up to `lockstep.wait_timeout`, where they used to see the change. A rename or a new default now blocks
writers until the commit. A new constraint is still enforced before it commits, since checking it must not block writers, but no longer listed. While the
controller runs the previous release, that check does block them.

## Test

`DdlAtomicitySimulationTest`, `DdlHistorySimulationTest`, and `SchemaChangeTest.provisionalChangeThatArrivesAfterItsRollbackIsRefused`.
