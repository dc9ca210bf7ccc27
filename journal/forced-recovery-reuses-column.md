# After a forced recovery, a new column showed a lost column's values

**Found by** an independent model tester of the operator's tools.

**Symptom.** The surviving controller had missed `ADD COLUMN weight`. A later `ADD COLUMN discount` showed the weights.

**Cause.** Rows store values by ordinal. `HistoryRestart` skipped catalog ids, but not ordinals.

**Fix.** A shard node stores the column count of each table in its identity file, as soon as the metadata arrives. The recovery pads each
table with dropped columns up to the highest count among the survivors. Skipping a fixed number instead would widen every later row.

**Cost.** Shard nodes rewrite that file when a column count changes. Row writes do not wait for it, so a count can still be missing if every
surviving shard node stops before that write ends, and the controller entry is lost too.

**Test.** `ForcedRecoverySimulationTest.newColumnDoesNotShowTheValuesOfALostOne`.
