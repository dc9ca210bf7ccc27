# A forced recovery exhausted bounded sequences

**Found by** an independent model tester of the operator's tools.

**Symptom.** A `smallserial` that had been used once gave `2200H` after the recovery.

**Cause.** `HistoryRestart` added 2^20 to every counter, to skip the values that lost entries may have used.

**Fix.** It skips at most half of the remaining values. It now also advances a sequence whose first use was lost, which repeated its values.

**Cost.** The lost entries may have used more than that, so [shard nodes store the counters](forced-recovery-stale-schema.md) too.

**Test.** `ForcedRecoverySimulationTest.boundedSequenceContinuesWithUnusedValues`.
