# A forced recovery kept a check that was defined again

**Found by** an independent model tester of the operator's tools.

**Symptom.** `CHECK (ts >= '2024-01-01')` was dropped and added again in another time zone, while a replica lagged. After a forced recovery from
that replica, the new check stood over rows that violated it.

**Cause.** [An earlier fix](forced-recovery-drops-valid-check.md) took checks with the same source text for the same check. The source has no time zone.

**Fix.** Their timestamp literals must be equal too. Binding a check again keeps those (`TimeZoneSearch`). Comparing names is not enough: a check
can be added again under its old name.

**Cost.** None.

**Test.** `LostControllerEntriesSimulationTest.checkWithTheSameTextStaysOnlyInTheSameTimeZone`.
