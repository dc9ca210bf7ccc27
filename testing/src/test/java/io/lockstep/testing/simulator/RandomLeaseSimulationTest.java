package io.lockstep.testing.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.simulation.SeedRunner;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.simulator.SqlClient.Response;
import io.lockstep.testing.simulator.SqlClient.Statement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Checks P5 for reads without a token. One client keeps replacing a view whose rows hold its version, and a client on each
 * node reads it, through long pauses and partitions. No read may return a version older than the last that had returned.
 */
class RandomLeaseSimulationTest {
    private static final int FAULT_COUNT = 6;
    private static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(20);

    @Test
    void noNodeAnswersFromBeforeAReturnedChange() {
        try (var _ = SimulationLogFilter.install()) {
            SeedRunner.runSeeds(16, seed -> new Scenario(seed).run());
        }
    }

    private static final class Scenario {
        private final Simulation simulation;
        private final SimulatedCluster cluster;
        private final long[] readVersionsByNodeId;
        private long sentVersion;
        private long returnedVersion;

        Scenario(long seed) {
            simulation = new Simulation(seed);
            cluster = new SimulatedCluster(simulation, /* minMemoryBytes= */ 32 << 20);
            readVersionsByNodeId = new long[cluster.nodeIds().size()];
        }

        void run() {
            cluster.startNodesAndWait();
            cluster.executeSql(0, "CREATE TABLE items (id int PRIMARY KEY)");
            cluster.executeSql(0, "INSERT INTO items VALUES (1)");
            cluster.executeWithRetries("SELECT * FROM items");
            cluster.executeSql(0, formatChange(0));
            scheduleChange();
            cluster.nodeIds().forEach(nodeId -> scheduleRead(nodeId, new SqlClient(cluster, nodeId)));
            for (int i = 0; i < FAULT_COUNT; i++) {
                Duration duration = Duration.ofNanos(simulation.random().nextLong(MAX_FAULT_DURATION.toNanos()));
                injectFault(duration);
                simulation.runFor(duration);
                if (simulation.drawBoolean(0.7)) {
                    simulation.network().heal();
                    simulation.runFor(Duration.ofMillis(simulation.random().nextInt(5000)));
                }
            }
            simulation.network().heal();
            cluster.startNodesAndWait();
            long finalVersion = sentVersion + 1;
            simulation.runUntil(
                    () -> cluster.nodeIds().stream().allMatch(nodeId -> readVersionsByNodeId[nodeId] >= finalVersion),
                    SimulatedCluster.RECOVERY_TIMEOUT);
        }

        private void injectFault(Duration duration) {
            List<Integer> nodeIds = cluster.nodeIds();
            int nodeId = simulation.drawElement(nodeIds);
            switch (simulation.random().nextInt(5)) {
                case 0 -> simulation.node(nodeId).pauseFor(duration);
                case 1 -> simulation.network().partition(List.of(nodeId), nodeIds);
                case 2 -> nodeIds.forEach(senderId -> simulation.network().blockLink(senderId, nodeId));
                case 3 -> simulation.network().partition(List.of(nodeId), List.of(simulation.drawElement(nodeIds)));
                default -> {
                    List<Integer> side = nodeIds.stream()
                            .filter(_ -> simulation.drawBoolean(0.5))
                            .toList();
                    simulation
                            .network()
                            .partition(
                                    side,
                                    nodeIds.stream()
                                            .filter(id -> !side.contains(id))
                                            .toList());
                }
            }
        }

        private static String formatChange(long version) {
            return "CREATE OR REPLACE MATERIALIZED VIEW versions AS SELECT id, %d::bigint AS version FROM items"
                    .formatted(version);
        }

        /** The client never abandons a change, which could then take effect after a later one. */
        private void scheduleChange() {
            simulation.schedule(simulation.random().nextLong(MILLISECONDS.toNanos(3000)), () -> {
                sentVersion = returnedVersion + 1;
                SqlClient client = new SqlClient(cluster, simulation.drawElement(cluster.nodeIds()));
                client.execute(List.of(new Statement(formatChange(sentVersion))), SqlClient.NO_TIMEOUT, response -> {
                    client.close();
                    if (response.isSuccess()) {
                        returnedVersion = sentVersion;
                    }
                    scheduleChange();
                });
            });
        }

        private void scheduleRead(int nodeId, SqlClient client) {
            simulation.schedule(simulation.random().nextLong(MILLISECONDS.toNanos(400)), () -> {
                long minVersion = returnedVersion;
                Statement read = new Statement(simulation.drawElement(
                        List.of("SELECT version FROM versions WHERE id = 1", "SELECT max(version) FROM versions")));
                client.execute(
                        List.of(read), Duration.ofMillis(simulation.random().nextInt(1000, 30_000)), response -> {
                            checkRead(nodeId, minVersion, response);
                            scheduleRead(nodeId, client.isClosed() ? new SqlClient(cluster, nodeId) : client);
                        });
            });
        }

        private void checkRead(int nodeId, long minVersion, Response response) {
            ShopWorkload.checkSuccessOrTransientError(response, "the read on node " + nodeId);
            if (response.isSuccess()) {
                readVersionsByNodeId[nodeId] =
                        Long.parseLong(response.results().getLast().getFirst());
                assertThat(readVersionsByNodeId[nodeId])
                        .as("P5: the version that node %d served", nodeId)
                        .isGreaterThanOrEqualTo(minVersion);
            }
        }
    }
}
