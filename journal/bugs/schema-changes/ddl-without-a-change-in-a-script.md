# A script read a stale view after REFRESH

**Found by** an independent model tester of migrations.

**Symptom.** In one query string, `UPDATE orders ...; REFRESH MATERIALIZED VIEW totals; TABLE totals` showed the view without the update. So did a
statement that `IF [NOT] EXISTS` skipped, and a set-up script with several shard key values got `25000` on its second run.

**Cause.** Only DDL that changed the catalog started a part of a script.

**Fix.** These statements start one too. The first attempt silently dropped the rows of the earlier part, because a commit without schema changes
ignored them. The test showed that.

**Cost.** As after other DDL, the earlier writes commit early if a later statement uses another value, writes under `per_key`, or is `BEGIN`.

**Test.** `QueryStringSimulationTest.ddlThatChangesNoDefinitionStartsAPart`.
