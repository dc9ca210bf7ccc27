# After a forced recovery, nodes were ready before their views

**Found by** an earlier cluster run, and reproduced by an independent model tester of the operator's tools.

**Symptom.** `/health/ready` succeeded while every view read gave `57P03`.

**Cause.** The recovery drops all dataflows, and was exempt from `UpgradeReadiness`, which waits for dropped views.

**Fix.** The exemption is removed. A node stops accepting lost entries when it joins, so the wait does not prolong that.

**Cost.** Survivors stay `recovering` until the views are rebuilt.

**Test.** `ForcedRecoverySimulationTest.viewsAreReadableOnceTheSurvivorsAreReady`.
