package io.lockstep.testing.simulator.feature;

import java.time.Duration;

/** Moves replicas under the other workloads, and reads the descriptions of the cluster. */
final class AdministrationWorkload extends Workload {
    AdministrationWorkload(WorkloadContext context) {
        super(context);
    }

    @Override
    void startClients() {
        context.startClients(1, client -> {
            client.sleepUpTo(context.faults.getDuration().dividedBy(2));
            context.allowTransientErrors();
            // Too few live nodes for a drain.
            client.allowErrors("55000");
            client.executeSql("ALTER SYSTEM SET " + cluster.drawLayoutChange());
        });
        context.startClients(1, client -> {
            switch (random.nextInt(12)) {
                case 0 -> checkValue(client, "SELECT has_table_privilege('unused_0', 'insert')", "t");
                case 1 -> observeBuild(client);
                case 2 ->
                    checkValue(client, "SELECT count(DISTINCT shard_id) FROM lockstep.shards", cluster.shardCount());
                case 3 ->
                    checkValue(
                            client,
                            "SELECT count(DISTINCT node_id) FROM lockstep.nodes",
                            cluster.nodeIds().size());
                case 4 ->
                    checkValue(
                            client,
                            "SELECT setting FROM lockstep.settings WHERE name = 'history_retention_seconds'",
                            60);
                // A cut has one position per shard, whichever replica reports it.
                case 5 ->
                    checkValue(
                            client,
                            "SELECT count(*) FROM (SELECT 1 FROM lockstep.view_positions GROUP BY cut, shard_id HAVING count(DISTINCT applied_index) > 1) conflicts",
                            0);
                case 6, 7 -> checkPlan(client, "SELECT * FROM unused_0 WHERE id = 1", "leader");
                case 8, 9 -> checkPlan(client, "SELECT * FROM unused_view_0 WHERE name = 'a'", "Index");
                default -> checkPlan(client, "DELETE FROM unused_0 WHERE amount = 1", "unused_0");
            }
        });
    }

    private void observeBuild(BlockingClient client) {
        context.startSession(builder -> builder.executeSql("REFRESH MATERIALIZED VIEW unused_view_0"));
        client.sleepUpTo(Duration.ofMillis(50));
        checkValue(
                client,
                "SELECT count(*) FROM lockstep.view_builds WHERE view_name = 'unused_view_0' AND rows_done > 0",
                0);
    }

    private void checkValue(BlockingClient client, String sql, Object expected) {
        checks.checkEqual(FeatureCheck.SYSTEM_VIEW, sql, client.queryValue(sql), expected.toString());
    }

    private void checkPlan(BlockingClient client, String sql, String expectedText) {
        String plan = String.join("\n", client.queryRows("EXPLAIN " + sql));
        checks.checkCondition(
                FeatureCheck.SYSTEM_VIEW,
                plan.contains(expectedText),
                "the plan of %s lacks '%s': %s",
                sql,
                expectedText,
                plan);
    }
}
