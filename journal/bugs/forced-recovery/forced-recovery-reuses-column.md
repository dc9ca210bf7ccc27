# After a forced recovery, a new column showed a lost column's values

**Found by** an independent model tester of the operator's tools.

**Symptom.** The surviving controller had missed `ADD COLUMN weight`. A later `ADD COLUMN discount` showed the weights.

**Cause.** Rows store values by ordinal. `HistoryRestart` skipped catalog ids, but not ordinals.

**Fix.** The recovery [adopts the survivors' newest catalog](forced-recovery-stale-schema.md), so the column is no longer lost. A first fix
stored only column counts, without waiting for them, and padded each table with dropped columns.

**Test.** `ForcedRecoverySimulationTest.newColumnDoesNotShowTheValuesOfALostOne`.
