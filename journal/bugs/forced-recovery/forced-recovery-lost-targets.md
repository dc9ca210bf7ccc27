# The last step of a forced recovery stopped shards

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a rolling restart without `--unsafe-accept-data-loss`, the last survivor stayed `recovering`. Without that restart,
replacements with the lost ids did.

**Cause.** The lost ids stayed among the target voters, so a leader without the option added them as learners, for which the restart
rule waits. A process with the option ignored those ids for as long as it ran.

**Fix.** The recovery removes the lost ids from every placement that has a survivor, and marks the nodes `dead`. A replica ignores them
only until a membership without them has committed.

**Cost.** A controller that had more voters than `replication_factor` grows back only to that number.

**Test.** `ForcedRecoverySimulationTest.replacementsJoinWithTheLostIds`.
