# A forced recovery kept a constraint that was dropped and added again

**Found by** an independent model tester of recent changes.

**Symptom.** A node lagged on some shards while a check and a `NOT NULL` were dropped, received violating rows on the others, and stopped. The rows were
deleted, and both constraints added again. After a recovery from that node, both stood over rows that violate them.

**Cause.** A lagging node stores a table's [earlier definition](forced-recovery-stale-schema.md) as the one that holds for its rows. That included the
constraints that were dropped since, so the recovery took the new ones for checked.

**Fix.** `StoredSchema.advanceTo` removes each check, foreign key and `NOT NULL` from that definition once a catalog lacks it. A check that was only bound again stays.

**Cost.** If the survivor stopped while a drop was provisional, or has lagged since, the recovery removes the constraint even if the drop was rolled back, and logs that.

**Not reproduced.** By reading, a node that receives neither the drop nor a later catalog until the constraint is back cannot see that it was gone. That would
matter only if the other replicas were lost after it had fetched the violating rows and before it had fetched their deletion.

**Test.** `LostControllerEntriesSimulationTest.constraintsThatWereDroppedWhileTheSurvivorLaggedAndAddedAgainAreRemoved`.
