package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.simulation.SeedRunner;
import io.lockstep.simulation.SimulatedNode;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 0 and 1 are lost. In most tests node 2 was down before, so its controller log is stale. */
class ForcedRecoverySimulationTest {
    private static final ClusterSettings SETTINGS = new ClusterSettings(8, 3, 1, 0, 1, 2, 300);
    private static final List<Integer> LOST_NODE_IDS = List.of(0, 1);
    private static final List<Role> ALL_ROLES = List.of(Role.values());
    private static final List<Role> DATA_ROLES = List.of(Role.SHARD, Role.PROJECTOR, Role.VIEW, Role.GATEWAY);
    private static final Duration SETTLING_TIME = Duration.ofSeconds(30);

    @Test
    void replicasThatTheStalePlacementOmitsAreKept() {
        runSeeds(seed -> {
            SimulatedCluster cluster = loseMajorityAfterMove(seed, 4);
            cluster.startNodesAndWait();
            assertAllRowsExist(cluster);
        });
    }

    @Test
    void recoveryWaitsForANamedSurvivorThatTheStaleLogLacks() {
        runSeeds(seed -> {
            SimulatedCluster cluster = loseMajorityAfterMove(seed, 3);
            cluster.setSurvivingNodeIds(List.of(2, 3));
            cluster.startNode(2);
            cluster.simulation().runFor(SETTLING_TIME);
            assertThat(cluster.acceptsClients(2)).isFalse();

            cluster.startNodesAndWait();
            assertAllRowsExist(cluster);
        });
    }

    @Test
    void omittedSurvivorStopsWithItsDataIntact() {
        runSeeds(seed -> {
            SimulatedCluster cluster = loseMajorityAfterMove(seed, 3);
            SimulatedNode.StorageImage staleImage = cluster.simulation().node(2).captureStorage();
            cluster.startNode(2);
            cluster.simulation().runFor(SETTLING_TIME);

            cluster.startNode(3);
            assertThat(cluster.waitForHalt(cluster.simulation().node(3))).hasMessageContaining("without node 3");

            cluster.stopAndLoseNodes(LOST_NODE_IDS);
            cluster.simulation().node(2).restoreStorage(staleImage);
            cluster.setSurvivingNodeIds(List.of(2, 3));
            cluster.startNodesAndWait();
            assertAllRowsExist(cluster);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacementsJoinWithTheLostIds(boolean removesOptionFirst) {
        runSeeds(seed -> {
            SimulatedCluster cluster = startCluster(seed, 4);
            insertRows(cluster, 20, 40);
            cluster.simulation().runFor(SETTLING_TIME);
            cluster.stopAndLoseNodes(LOST_NODE_IDS);
            cluster.startNodesAndWait();

            cluster.setLostNodeIds(List.of());
            for (int nodeId : removesOptionFirst ? cluster.nodeIds() : List.<Integer>of()) {
                cluster.shutDownNode(nodeId);
                cluster.simulation().runFor(Duration.ofSeconds(6));
                cluster.startNodesAndWait();
                cluster.simulation().runFor(SETTLING_TIME);
            }
            LOST_NODE_IDS.forEach(cluster::addEmptyNode);
            cluster.startNodesAndWait();
            cluster.simulation().runFor(SETTLING_TIME);

            cluster.simulation().node(3).crash();
            cluster.simulation().runFor(SETTLING_TIME);
            assertThat(cluster.executeSql(0, "SELECT count(*) FROM orders")).containsExactly("40");
        });
    }

    @Test
    void newColumnDoesNotShowTheValuesOfALostOne() {
        runSeeds(seed -> {
            SimulatedCluster cluster = startWithOneDataNode(seed);
            cluster.executeSql(3, "CREATE INDEX ON orders (amount)");
            cluster.simulation().runFor(SETTLING_TIME);
            cluster.simulation().node(2).crash();
            cluster.simulation().runFor(SETTLING_TIME);
            cluster.executeSql(3, "ALTER TABLE orders ADD COLUMN weight int");
            cluster.executeSql(3, "INSERT INTO orders (amount, weight) VALUES (10, 75)");
            cluster.stopAndLoseNodes(LOST_NODE_IDS);
            cluster.startNodesAndWait();

            cluster.executeSql(3, "ALTER TABLE orders ADD COLUMN discount int");
            cluster.executeSql(3, "UPDATE orders SET amount = 11 WHERE id = 1");
            assertThat(cluster.executeWithRetries("SELECT count(*) - count(discount) FROM orders WHERE amount = 11"))
                    .containsExactly("1");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void boundedSequenceContinuesWithUnusedValues(boolean isFirstUseLost) {
        runSeeds(seed -> {
            SimulatedCluster cluster = startWithOneDataNode(seed);
            if (isFirstUseLost) {
                cluster.simulation().node(2).crash();
                cluster.simulation().runFor(SETTLING_TIME);
            }
            cluster.executeSql(3, "INSERT INTO orders (amount) VALUES (1)");
            cluster.simulation().runFor(SETTLING_TIME);
            cluster.stopAndLoseNodes(LOST_NODE_IDS);
            cluster.startNodesAndWait();

            cluster.executeSql(3, "INSERT INTO orders (amount) VALUES (2)");
            assertThat(cluster.executeWithRetries("SELECT count(*) FROM orders"))
                    .containsExactly("2");
        });
    }

    @Test
    void indexWhoseDropWasLostMatchesTheRows() {
        try (var _ = SimulationLogFilter.install()) {
            SimulatedCluster cluster = startWithOneDataNode(1);
            cluster.executeSql(3, "CREATE TABLE lines (k int, i int, v int, PRIMARY KEY (k, i))");
            cluster.executeSql(3, "CREATE INDEX by_value ON lines (k, v)");
            cluster.executeSql(3, "INSERT INTO lines VALUES (1, 1, 9)");
            cluster.simulation().runFor(SETTLING_TIME);
            cluster.simulation().node(2).crash();
            cluster.simulation().runFor(SETTLING_TIME);
            cluster.executeSql(3, "DROP INDEX by_value");
            cluster.executeSql(3, "UPDATE lines SET v = 10 WHERE k = 1");
            cluster.stopAndLoseNodes(LOST_NODE_IDS);
            cluster.startNodesAndWait();
            assertThat(cluster.executeWithRetries("SELECT v FROM lines")).containsExactly("10");
            List<String> matches = cluster.executeWithRetries("SELECT i FROM lines WHERE k = 1 AND v = 10");

            assertThat(matches).as("rows in the index").containsExactly("1");
        }
    }

    @Test
    void viewsAreReadableOnceTheSurvivorsAreReady() {
        runSeeds(seed -> {
            SimulatedCluster cluster = startCluster(seed, 3);
            cluster.executeSql(0, "CREATE MATERIALIZED VIEW order_count AS SELECT count(*) FROM orders");
            cluster.simulation().runFor(SETTLING_TIME);
            cluster.stopAndLoseNodes(LOST_NODE_IDS);
            cluster.simulation().node(2).setMaxBlockingTime(Duration.ofMillis(200));
            cluster.startNodesAndWait();

            assertThat(cluster.executeSql(2, "SELECT * FROM order_count")).containsExactly("20");
        });
    }

    @Test
    void schemaChangesDoNotWaitForLostNodes() {
        runSeeds(seed -> {
            SimulatedCluster cluster = startCluster(seed, 3);
            cluster.stopAndLoseNodes(LOST_NODE_IDS);
            cluster.startNodesAndWait();

            long startNanos = cluster.simulation().nowNanos();
            cluster.executeSql(2, "CREATE TABLE lines (id int PRIMARY KEY)");
            assertThat(Duration.ofNanos(cluster.simulation().nowNanos() - startNanos))
                    .isLessThan(Duration.ofSeconds(1));
        });
    }

    @Test
    void shardWhoseReplicasAreAllEmptyWaitsForTheOperator() {
        runSeeds(seed -> {
            SimulatedCluster cluster = startWithOneDataNode(seed);
            cluster.executeSql(3, "INSERT INTO orders (amount) VALUES (1)");
            cluster.simulation().node(3).crash();
            cluster.simulation().node(3).restoreStorage(SimulatedNode.StorageImage.EMPTY);
            cluster.startNode(3);
            cluster.simulation().runFor(SETTLING_TIME);
            assertThat(cluster.executeAndWait(0, "SELECT * FROM orders WHERE id = 1")
                            .isSuccess())
                    .isFalse();

            cluster.stopAndAcceptDataLoss();
            cluster.startNodesAndWait();
            assertThat(cluster.executeWithRetries("SELECT count(*) FROM orders"))
                    .containsExactly("0");
        });
    }

    @Test
    void emptiedNodesRecoverFromTheNewestSurvivor() {
        runSeeds(seed -> {
            SimulatedCluster cluster = loseMajorityAfterMove(seed, 4);
            LOST_NODE_IDS.forEach(cluster::addEmptyNode);
            cluster.stopAndAcceptDataLoss();
            cluster.startNodesAndWait();
            assertAllRowsExist(cluster);
        });
    }

    private static SimulatedCluster startWithOneDataNode(long seed) {
        SimulatedCluster cluster = new SimulatedCluster(
                new Simulation(seed), 4, SETTINGS, nodeId -> nodeId == 3 ? DATA_ROLES : List.of(Role.CONTROLLER));
        cluster.startNodesAndWait();
        cluster.executeSql(3, "CREATE TABLE orders (id smallserial PRIMARY KEY, amount int)");
        cluster.simulation().runFor(SETTLING_TIME);
        return cluster;
    }

    /** With an {@code initialNodeCount} of 3, node 3 joins after node 2 has stopped. */
    private static SimulatedCluster loseMajorityAfterMove(long seed, int initialNodeCount) {
        SimulatedCluster cluster = startCluster(seed, initialNodeCount);
        cluster.simulation().node(2).crash();
        if (initialNodeCount == 3) {
            cluster.addEmptyNode(3);
            cluster.startNode(3);
        }
        cluster.simulation().runFor(SETTLING_TIME);
        cluster.executeSql(0, "ALTER SYSTEM SET dead_node_timeout_seconds = 5");
        cluster.simulation().runFor(SETTLING_TIME);
        insertRows(cluster, 20, 40);
        cluster.simulation().runFor(Duration.ofSeconds(1));
        cluster.stopAndLoseNodes(LOST_NODE_IDS);
        return cluster;
    }

    /** Node 3 has the controller role for every second {@code seed}. */
    private static SimulatedCluster startCluster(long seed, int nodeCount) {
        SimulatedCluster cluster = new SimulatedCluster(
                new Simulation(seed),
                nodeCount,
                SETTINGS,
                nodeId -> nodeId == 3 && seed % 2 == 1 ? DATA_ROLES : ALL_ROLES);
        cluster.startNodesAndWait();
        cluster.executeSql(0, "CREATE TABLE orders (id int PRIMARY KEY)");
        insertRows(cluster, 0, 20);
        cluster.simulation().runFor(Duration.ofSeconds(seed % 8));
        return cluster;
    }

    private static void insertRows(SimulatedCluster cluster, int firstId, int endId) {
        IntStream.range(firstId, endId).forEach(id -> cluster.executeSql(0, "INSERT INTO orders VALUES (" + id + ")"));
    }

    private static void assertAllRowsExist(SimulatedCluster cluster) {
        assertThat(cluster.executeWithRetries("SELECT count(*) FROM orders")).containsExactly("40");
    }

    private static void runSeeds(LongConsumer scenario) {
        try (var _ = SimulationLogFilter.install()) {
            SeedRunner.runSeeds(6, scenario);
        }
    }
}
