# A crash during COMMIT left a refilled table empty

Found by an independent model tester of the transactions.

## Symptom

The session's node was killed during the `COMMIT` of `TRUNCATE prices; DELETE FROM shops ...; INSERT INTO prices ...`. The table stayed empty.
Without the `DELETE`, a version row in another table stayed although the refill was reverted. Without any fault, readers saw the table empty for a moment.

## Cause

The DDL committed in the controller's log and the rows in a shard's, one after the other.

## Fix

The shard's entry is the only commit point. The gateway attaches the id of its table lock to the open shard transaction, has the controller record
the shard in the lock, commits the rows, and confirms. Whoever wants to revert a lock with a commit point, the gateway after an error or the
controller after a crash, first makes the shard's leader abort that transaction or report its commit. The controller then confirms or reverts.

The first design logged a fence in the shard, and numbered transactions by an epoch of a cluster-wide lock. Neither is needed. The id is attached
before the controller can ask, and an open transaction exists only in one leader's memory, so aborting it is the fence. The controller admits one
commit point per shard at a time, so a shard stores only the last id. Its request history could not serve, because it forgets a commit once the
gateway has the answer.

Changes of users have no undo. They stay private, travel in the commit point, and take effect with the confirmation. The controller checks the
author's privilege at that point too, so a demoted administrator cannot commit DDL that was published earlier.

The controller confirms only once a cut covers the rows, which closes the last case of [half a migration in a backup](../bugs/import-and-backup/backup-of-half-a-migration.md).

Several shard key values have no common commit point. If their DDL has to commit first, its lock now lasts until the rows have committed.

## Cost

A commit with DDL and rows takes one more shard request and one more catalog version. If the gateway and the shard both fail, the changed relations
wait until the shard is back. It needs feature version 2. Nothing was timed.

## Test

`DdlAtomicitySimulationTest.crashDuringCommit...` and `refilledTableIsNeverSeenEmpty`. `DdlHistorySimulationTest` failed all 40 seeds before the fix. On
5b6fa0c0, with blocks only and `42P01`, `42P07` and `23503` tolerated, 39 of 40 seeds failed its history checks.
