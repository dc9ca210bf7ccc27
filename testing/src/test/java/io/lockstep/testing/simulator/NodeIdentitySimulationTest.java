package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.controller.ClusterBootstrap;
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
            IntStream.range(0, 50).forEach(id -> cluster.executeSql(0, "INSERT INTO orders VALUES (" + id + ")"));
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
    void emptySoleSeedRejoinsItsCluster() throws IOException {
        Simulation simulation = new Simulation(1);
        SimulatedCluster cluster = new SimulatedCluster(simulation, 3, SETTINGS);
        cluster.useSoleSeed();
        simulation.node(0).disk().open(ClusterBootstrap.CREATION_MARKER).close();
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
    void emptySoleSeedRejoinsAfterItWasDeclaredDead() throws IOException {
        Simulation simulation = new Simulation(1);
        SimulatedCluster cluster = new SimulatedCluster(simulation, 4, SETTINGS);
        cluster.useSoleSeed();
        simulation.node(0).disk().open(ClusterBootstrap.CREATION_MARKER).close();
        try (var _ = SimulationLogFilter.install()) {
            cluster.startNodesAndWait();
            cluster.executeSql(0, "ALTER SYSTEM SET dead_node_timeout_seconds = 10");
            simulation.runFor(TIMEOUT);
            simulation.node(0).crash();
            simulation.node(0).restoreStorage(SimulatedNode.StorageImage.EMPTY);
            simulation.runFor(TIMEOUT.multipliedBy(3));
            cluster.startNode(0);
            simulation.runFor(TIMEOUT.multipliedBy(2));

            knownBug.expectFailure("the seed accepts clients");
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

    private static void runSeeds(LongConsumer scenario) {
        try (var _ = SimulationLogFilter.install()) {
            SeedRunner.runSeeds(6, scenario);
        }
    }
}
