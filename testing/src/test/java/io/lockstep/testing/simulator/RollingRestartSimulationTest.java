package io.lockstep.testing.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.testing.simulator.SqlClient.Statement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Writes stall when a process that has hardly run the leader's code gets many shards at once. The simulator has no
 * compiler, so these tests count the shards instead of measuring the stall.
 */
class RollingRestartSimulationTest extends ScriptedSimulationBase {
    private static final String DESCRIPTION = "shards that the next stop moves to the restarted node";

    /** Enough for the rate at which leaderships return one at a time. */
    private static final int WRITER_COUNT = 20;

    private long lastKey;

    @Test
    void stopAfterAWarmUpAtMostDoublesTheShardsOfTheRestartedNode() {
        restartNodeUnderLoad();
        runForSeconds(15);
        int shardCount = countShardsOfRestartedNode();
        stopNode(1);

        assertThat(countShardsOfRestartedNode() - shardCount).as(DESCRIPTION).isBetween(1, shardCount);
    }

    @Test
    void stopRightAfterReadinessAtMostDoublesTheShardsOfTheRestartedNode() {
        restartNodeUnderLoad();
        int shardCount = countShardsOfRestartedNode();
        stopNode(1);

        knownBug.expectFailure(DESCRIPTION);
        assertThat(countShardsOfRestartedNode() - shardCount).as(DESCRIPTION).isLessThanOrEqualTo(shardCount);
    }

    private void restartNodeUnderLoad() {
        startCluster(3, new ClusterSettings(24, 3, 1, 0, 1, 2, 300), _ -> List.of(Role.values()));
        openSession(2).execute("CREATE TABLE events (id bigint PRIMARY KEY)");
        runForSeconds(2);
        for (int index = 0; index < WRITER_COUNT; index++) {
            repeatInserts(new SqlClient(cluster, 2));
        }
        stopNode(0);
        cluster.startNode(0);
        simulation.runUntil(() -> cluster.isCaughtUp(0), Duration.ofMinutes(1));
    }

    private void repeatInserts(SqlClient client) {
        client.execute(
                List.of(new Statement("INSERT INTO events VALUES (" + ++lastKey + ")")),
                Duration.ofSeconds(20),
                _ -> simulation.schedule(MILLISECONDS.toNanos(20), () -> repeatInserts(client)));
    }

    private void stopNode(int nodeId) {
        cluster.shutDownNode(nodeId);
        simulation.runUntil(() -> !simulation.node(nodeId).isRunning(), Duration.ofSeconds(6));
    }

    private int countShardsOfRestartedNode() {
        return openSession(2).queryInt("SELECT count(*) FROM lockstep.shards WHERE leader_node_id = 0");
    }
}
