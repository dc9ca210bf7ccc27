# A forced recovery removed a check that held

**Found by** an independent model tester of the operator's tools, once, after an upgrade had been rolled back.

**Symptom.** The recovery logged the removal of a `CHECK` that all rows satisfied. It repeats on real processes: start the new release, return
to the old one, add a check, and recover with the new one.

**Cause.** The old release neither updates nor deletes the [schema files](forced-recovery-stale-schema.md). The recovery took the outdated
file for that of a node which had been down since before the check. The suspected loss of stored fields played no part. The same comparison
also took a check for a new one if a wider column type or an upgrade had only bound it again.

**Fix.** Below feature version 2, a file does not count against a table if the shard's best log covers a cut with the recovered catalog,
unless a transaction still locks the table. Checks with the same source text counted as the same check.

Another independent model tester then defined a check again in another time zone, and the recovery kept it over rows that violate it. The names must now be
equal too, and an upgrade or a wider column must lie in between. `checkThatWasDefinedAgainInAnotherTimeZoneIsRemoved` shows it. For a replica that missed both
such a change and the new definition, [the timestamps decide](forced-recovery-keeps-redefined-check.md).

**Rejected.** Writing no file below version 2 would keep constraints that the surviving rows do violate. The catalog version in each shard's
log would be exact, but the recovery chooses its catalog before the state stores are open.

**Cost.** None at run time. If the surviving controller replica or the shard's log missed the last schema change, the file still decides, so
the recovery can remove, and log, a constraint from the time of the rollback.

**Tests.** `LostControllerEntriesSimulationTest.constraintAddedWhileTheUpgradeWasRolledBackStays` and `checkThatWasOnlyBoundAgainStays`.
