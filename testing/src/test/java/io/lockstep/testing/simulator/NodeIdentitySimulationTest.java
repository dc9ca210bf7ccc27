package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.controller.CreationMarker;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.simulation.SeedRunner;
import io.lockstep.simulation.SimulatedNode;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.KnownBug;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Processes that must not take part in a cluster, although they have its secret. */
class NodeIdentitySimulationTest {
    private static final ClusterSettings SETTINGS = new ClusterSettings(4, 3, 1, 0, 1, 2, 300);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @RegisterExtension
    final KnownBug knownBug = new KnownBug();

    @Test
    void seedWithTheDirectoryOfAnotherClusterStopsAndChangesNothing() {
        runSeeds(seed -> {
            SimulatedCluster other = startCluster(-seed);
            for (int restartCount = 0; restartCount < 3; restartCount++) {
                other.stopAndLoseNodes(List.of());
                other.startNodesAndWait();
            }
            SimulatedCluster cluster = startCluster(seed);
            insertOrders(cluster, 0, 50);
            int nodeId = (int) (seed % 3);
            SimulatedNode node = cluster.simulation().node(nodeId);
            node.crash();
            SimulatedNode.StorageImage ownImage = node.captureStorage();
            if (seed % 2 == 0) {
                cluster.stopAndLoseNodes(List.of());
                cluster.nodeIds().stream().filter(id -> id != nodeId).forEach(cluster::startNode);
            }

            node.restoreStorage(other.simulation().node(nodeId).captureStorage());
            for (int startCount = 0; startCount < 4; startCount++) {
                cluster.startNode(nodeId);
                assertThat(cluster.waitForHalt(node)).hasMessageContaining("the data directory belongs to cluster");
            }

            node.restoreStorage(ownImage);
            cluster.startNodesAndWait();
            assertThat(cluster.executeWithRetries("SELECT count(*) FROM orders"))
                    .containsExactly("50");
        });
    }

    @Test
    void replacedMachineStopsAndStaysRefused() {
        runSeeds(seed -> {
            SimulatedCluster cluster = startCluster(seed);
            Simulation simulation = cluster.simulation();
            SimulatedNode replaced = simulation.replaceNode(2);
            cluster.startNodesAndWait();
            simulation.runFor(TIMEOUT);

            simulation.network().connectReplacedNode(2, List.of(0));
            assertThat(cluster.waitForHalt(replaced)).hasMessageContaining("node 2 was replaced");
            cluster.startProcess(replaced);
            assertThat(cluster.waitForHalt(replaced)).hasMessageContaining("node 2 was replaced");

            cluster.stopAndLoseNodes(List.of());
            cluster.startNode(0);
            cluster.startProcess(replaced);
            assertThat(cluster.waitForHalt(replaced))
                    .as("without a controller")
                    .hasMessageContaining("node 2 was replaced");
            cluster.startNodesAndWait();
        });
    }

    @Test
    void replacedMachineDoesNotDisplaceARunningReplacementAtItsAddress() {
        runSeeds(seed -> {
            SimulatedCluster cluster = startCluster(seed);
            SimulatedNode replaced = startReplacedMachineBesideItsReplacement(cluster, /* replacementLeads= */ false);
            assertThat(cluster.waitForHalt(replaced)).hasMessageContaining("node 2 was replaced");

            cluster.simulation().runFor(TIMEOUT);
            assertOrderCount(cluster, 0);
        });
    }

    @Test
    void replacedMachineDoesNotDisplaceAReplacementThatLeadsTheController() {
        try (var _ = SimulationLogFilter.install()) {
            SimulatedCluster cluster = startCluster(Long.getLong("scripted.seed", 1));
            SimulatedNode replaced = startReplacedMachineBesideItsReplacement(cluster, /* replacementLeads= */ true);
            replaced.setHaltHandler(_ -> {});
            cluster.simulation().runFor(SimulatedCluster.RECOVERY_TIMEOUT);

            knownBug.expectIntermittentFailure("the replaced machine runs");
            assertThat(replaced.isRunning()).as("the replaced machine runs").isFalse();
        }
    }

    /** With {@code restartsAllNodes}, no leader exists when the old disk starts. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void diskOfAOneNodeClusterCatchesUp(boolean restartsAllNodes) {
        runSeeds(seed -> {
            Simulation simulation = new Simulation(seed);
            SimulatedCluster cluster = new SimulatedCluster(simulation, 1, SETTINGS);
            SimulatedNode.StorageImage oldImage = growOneNodeCluster(cluster);

            (restartsAllNodes ? cluster.nodeIds() : List.of(0))
                    .forEach(id -> simulation.node(id).crash());
            simulation.node(0).restoreStorage(oldImage);
            cluster.startNodesAndWait();

            insertOrders(cluster, 20, 40);
            assertOrderCount(cluster, 40);
        });
    }

    @Test
    void diskOfAOneNodeClusterServesNothingWhileCutOff() {
        try (var _ = SimulationLogFilter.install()) {
            Simulation simulation = new Simulation(1);
            SimulatedCluster cluster = new SimulatedCluster(simulation, 1, SETTINGS);
            SimulatedNode.StorageImage oldImage = growOneNodeCluster(cluster);
            simulation.node(0).crash();
            simulation.node(0).restoreStorage(oldImage);
            simulation.network().partition(List.of(0), List.of(1, 2));
            cluster.startNode(0);
            simulation.runFor(TIMEOUT);

            boolean isAcknowledged =
                    cluster.executeAndWait(0, "INSERT INTO orders VALUES (20)").isSuccess();

            knownBug.expectFailure("acknowledged by the old disk alone");
            assertThat(isAcknowledged).as("acknowledged by the old disk alone").isFalse();
        }
    }

    @Test
    void emptiedFormerSeedsServeNothingWhileCutOff() {
        try (var _ = SimulationLogFilter.install()) {
            List<Integer> seedIds = List.of(0, 1, 2);
            List<Integer> addedIds = List.of(3, 4, 5);
            Simulation simulation = new Simulation(Long.getLong("scripted.seed", 1));
            // The seeds keep the options with which they started the cluster.
            SimulatedCluster seeds = new SimulatedCluster(simulation, 3, SETTINGS);
            seeds.startNodesAndWait();
            SimulatedCluster cluster = new SimulatedCluster(simulation, 6, SETTINGS);
            addedIds.forEach(cluster::startNode);
            simulation.runFor(TIMEOUT);
            for (int nodeId : seedIds) {
                cluster.executeSql(3, "ALTER SYSTEM SET drain_node = " + nodeId);
                simulation.runFor(TIMEOUT);
            }
            simulation.network().partition(seedIds, addedIds);
            for (int nodeId : seedIds) {
                simulation.node(nodeId).crash();
                simulation.node(nodeId).restoreStorage(SimulatedNode.StorageImage.EMPTY);
            }
            simulation.runFor(TIMEOUT);
            seedIds.forEach(seeds::startNode);
            simulation.runFor(TIMEOUT);

            boolean isAcknowledged = seeds.acceptsClients(0)
                    && seeds.executeAndWait(0, "CREATE TABLE orders (id int PRIMARY KEY)")
                            .isSuccess();

            assertThat(isAcknowledged)
                    .as("acknowledged by the former seeds alone")
                    .isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "3, 2", "1, 0"})
    void seedsWaitUntilOneHasTheCreationMarkerAndThenDeleteIt(int seedCount, int markedSeedId) throws IOException {
        Simulation simulation = new Simulation(Long.getLong("scripted.seed", 1));
        SimulatedCluster cluster = new SimulatedCluster(simulation, seedCount, SETTINGS);
        if (seedCount == 1) {
            cluster.useSoleSeed();
        }
        cluster.omitCreationMarker();
        try (var _ = SimulationLogFilter.install()) {
            cluster.nodeIds().forEach(cluster::startNode);
            simulation.runFor(TIMEOUT);
            assertThat(cluster.nodeIds()).noneMatch(cluster::acceptsClients);

            simulation.node(markedSeedId).disk().open(CreationMarker.FILE_NAME).close();
            cluster.startNodesAndWait();
            cluster.executeSql(0, "CREATE TABLE orders (id int PRIMARY KEY)");
            simulation.runFor(TIMEOUT);

            assertThat(simulation.node(markedSeedId).disk().list("")).doesNotContain(CreationMarker.FILE_NAME);
        }
    }

    @Test
    void diskOfUnreplicatedShardsCatchesUp() {
        runSeeds(seed -> {
            Simulation simulation = new Simulation(seed);
            SimulatedCluster cluster =
                    new SimulatedCluster(simulation, 3, SETTINGS.withSetting("replication_factor", 1));
            cluster.startNodesAndWait();
            cluster.executeSql(0, "CREATE TABLE orders (id int PRIMARY KEY)");
            simulation.node(0).crash();
            SimulatedNode.StorageImage oldImage = simulation.node(0).captureStorage();
            cluster.startNodesAndWait();
            cluster.executeSql(0, "ALTER SYSTEM SET replication_factor = 3");
            simulation.runFor(TIMEOUT);
            insertOrders(cluster, 0, 20);

            simulation.node(0).crash();
            simulation.node(0).restoreStorage(oldImage);
            cluster.startNodesAndWait();

            insertOrders(cluster, 20, 40);
            assertOrderCount(cluster, 40);
        });
    }

    @Test
    void emptiedSeedsJoinTheVotersThatSucceededThem() {
        runSeeds(seed -> {
            Simulation simulation = new Simulation(seed);
            SimulatedCluster cluster = new SimulatedCluster(simulation, 6, SETTINGS);
            cluster.startNodesAndWait();
            cluster.executeSql(0, "CREATE TABLE orders (id int PRIMARY KEY)");
            insertOrders(cluster, 0, 20);
            IntStream.range(0, 3).forEach(id -> cluster.executeSql(3, "ALTER SYSTEM SET drain_node = " + id));
            simulation.runFor(TIMEOUT);

            for (int nodeId = 0; nodeId < 3; nodeId++) {
                simulation.node(nodeId).crash();
                simulation.node(nodeId).restoreStorage(SimulatedNode.StorageImage.EMPTY);
            }
            simulation.runFor(Duration.ofSeconds(5));
            cluster.startNodesAndWait();

            assertOrderCount(cluster, 20);
        });
    }

    @Test
    void emptySoleSeedRejoinsItsCluster() {
        Simulation simulation = new Simulation(1);
        SimulatedCluster cluster = new SimulatedCluster(simulation, 3, SETTINGS);
        cluster.useSoleSeed();
        try (var _ = SimulationLogFilter.install()) {
            cluster.startNodesAndWait();
            cluster.executeSql(0, "CREATE TABLE orders (id int PRIMARY KEY)");
            simulation.runFor(TIMEOUT);
            simulation.node(0).crash();
            simulation.node(0).restoreStorage(SimulatedNode.StorageImage.EMPTY);

            simulation.network().partition(List.of(0), List.of(1, 2));
            cluster.startNode(0);
            simulation.runFor(TIMEOUT);
            assertThat(cluster.acceptsClients(0)).isFalse();
            simulation.network().heal();

            cluster.startNodesAndWait();
            assertThat(cluster.executeSql(0, "SELECT count(*) FROM orders")).containsExactly("0");
        }
    }

    @Test
    void emptySoleSeedRejoinsAfterItWasDeclaredDead() {
        Simulation simulation = new Simulation(1);
        SimulatedCluster cluster = new SimulatedCluster(simulation, 4, SETTINGS);
        cluster.useSoleSeed();
        try (var _ = SimulationLogFilter.install()) {
            cluster.startNodesAndWait();
            cluster.executeSql(0, "ALTER SYSTEM SET dead_node_timeout_seconds = 10");
            simulation.runFor(TIMEOUT);
            simulation.node(0).crash();
            simulation.node(0).restoreStorage(SimulatedNode.StorageImage.EMPTY);
            simulation.runFor(TIMEOUT.multipliedBy(3));
            cluster.startNode(0);
            simulation.runFor(TIMEOUT.multipliedBy(2));

            assertThat(cluster.acceptsClients(0)).as("the seed accepts clients").isTrue();
        }
    }

    @Test
    void promisesHoldUnderFaultsWithDuplicateProcesses() {
        runSeeds(seed -> new ClusterScenario(seed).enableDuplicateProcesses().run());
    }

    private static SimulatedCluster startCluster(long seed) {
        SimulatedCluster cluster = new SimulatedCluster(new Simulation(seed), 3, SETTINGS);
        cluster.startNodesAndWait();
        cluster.executeSql(0, "CREATE TABLE orders (id int PRIMARY KEY)");
        return cluster;
    }

    /** Replaces node 2 at the same address, starts the old machine again, and returns it. */
    private static SimulatedNode startReplacedMachineBesideItsReplacement(
            SimulatedCluster cluster, boolean replacementLeads) {
        cluster.useStableAddresses();
        Simulation simulation = cluster.simulation();
        SimulatedNode replaced = simulation.replaceNode(2);
        replaced.crash();
        cluster.startNodesAndWait();
        simulation.runFor(TIMEOUT);
        while ((cluster.findControllerLeaderId() == 2) != replacementLeads) {
            simulation.node(cluster.findControllerLeaderId()).crash();
            simulation.runFor(Duration.ofSeconds(5));
            cluster.startNodesAndWait();
            simulation.runFor(TIMEOUT);
        }
        simulation.network().connectReplacedNode(2, List.of(0, 1));
        cluster.startProcess(replaced);
        return replaced;
    }

    /** Grows the cluster to three nodes with 20 orders, and returns the disk of its first node from before. */
    private static SimulatedNode.StorageImage growOneNodeCluster(SimulatedCluster cluster) {
        Simulation simulation = cluster.simulation();
        cluster.useSoleSeed();
        cluster.startNodesAndWait();
        cluster.executeSql(0, "CREATE TABLE orders (id int PRIMARY KEY)");
        simulation.node(0).crash();
        SimulatedNode.StorageImage oldImage = simulation.node(0).captureStorage();
        List.of(1, 2).forEach(cluster::addEmptyNode);
        cluster.startNodesAndWait();
        simulation.runFor(TIMEOUT);
        insertOrders(cluster, 0, 20);
        return oldImage;
    }

    private static void insertOrders(SimulatedCluster cluster, int firstId, int endId) {
        IntStream.range(firstId, endId).forEach(id -> cluster.executeSql(0, "INSERT INTO orders VALUES (" + id + ")"));
    }

    private static void assertOrderCount(SimulatedCluster cluster, int expectedCount) {
        for (int nodeId : cluster.nodeIds()) {
            assertThat(cluster.executeSql(nodeId, "SELECT count(*) FROM orders"))
                    .as("the rows on node %s", nodeId)
                    .containsExactly(String.valueOf(expectedCount));
        }
    }

    private static void runSeeds(LongConsumer scenario) {
        try (var _ = SimulationLogFilter.install()) {
            SeedRunner.runSeeds(6, scenario);
        }
    }
}
