package io.lockstep.testing.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.simulator.SqlClient.Response;
import io.lockstep.testing.simulator.SqlClient.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Planned stops of three shard nodes, two projectors and three view nodes. Clients use a further node. */
class ShutdownSimulationTest {
    private static final int CLIENT_NODE_ID = 8;
    private static final int SESSION_COUNT = 6;
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    /** Below the timeouts after which elections start and change streams fail over. */
    private static final Duration MAX_LATENCY = Duration.ofMillis(150);

    private final SimulationLogFilter logFilter = SimulationLogFilter.install();
    private final List<Response> failures = new ArrayList<>();
    private Simulation simulation;
    private SimulatedCluster cluster;
    private long maxLatencyNanos;
    private long lastKey;

    @AfterEach
    void removeLogFilter() {
        logFilter.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void rollingRestartNeitherFailsNorDelaysClientsOfOtherNodes(long seed) {
        startCluster(seed);

        restartNodesUnderLoad(cluster::shutDownNode);

        assertThat(lastKey).isGreaterThan(1000);
        assertThat(failures).isEmpty();
        assertThat(Duration.ofNanos(maxLatencyNanos)).isLessThan(MAX_LATENCY);
    }

    @Test
    void cuttingThePowerInsteadDelaysClientsByAnElection() {
        startCluster(1);

        restartNodesUnderLoad(nodeId -> simulation.node(nodeId).crash());

        assertThat(Duration.ofNanos(maxLatencyNanos)).isGreaterThan(Duration.ofMillis(800));
    }

    @Test
    void closesSessionsBetweenTransactionsAndRefusesNewOnes() {
        startCluster(1);
        SqlClient idle = new SqlClient(cluster, 0);
        SqlClient busy = new SqlClient(cluster, 0);
        execute(idle, "SELECT 1");
        execute(busy, "BEGIN", "INSERT INTO events VALUES (1) RETURNING id");

        cluster.shutDownNode(0);
        simulation.runFor(Duration.ofMillis(200));

        assertThat(cluster.isCaughtUp(0)).isFalse();
        assertThat(idle.isClosed()).isTrue();
        assertThat(cluster.executeAndWait(0, "SELECT 1").sqlState()).isEqualTo("57P03");
        assertThat(execute(busy, "COMMIT").sqlState()).isNull();
        simulation.runUntil(busy::isClosed, Duration.ofMillis(10));
        assertThat(cluster.executeAndWait(1, "SELECT id FROM events WHERE id = 1")
                        .results())
                .containsExactly(List.of("1"));
    }

    @Test
    void stopsDespiteTransactionThatStaysOpen() {
        startCluster(1);
        execute(new SqlClient(cluster, 0), "BEGIN", "INSERT INTO events VALUES (1) RETURNING id");

        cluster.shutDownNode(0);
        simulation.runFor(Duration.ofMillis(5100));

        assertThat(simulation.node(0).isRunning()).isFalse();
    }

    @Test
    void wholeClusterStopsWithoutWaitingForSuccessors() {
        startCluster(1);

        cluster.nodeIds().forEach(cluster::shutDownNode);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(cluster.nodeIds())
                .noneMatch(nodeId -> simulation.node(nodeId).isRunning());
    }

    private void startCluster(long seed) {
        simulation = new Simulation(seed);
        cluster = new SimulatedCluster(
                simulation, CLIENT_NODE_ID + 1, new ClusterSettings(6, 3, 1, 0, 1, 2, 300), nodeId -> switch (nodeId) {
                    case 0, 1, 2 -> List.of(Role.CONTROLLER, Role.SHARD);
                    case 3, 4 -> List.of(Role.PROJECTOR);
                    case 5, 6, 7 -> List.of(Role.VIEW);
                    default -> List.of(Role.GATEWAY);
                });
        cluster.startNodesAndWait();
        cluster.executeAndWait(0, "CREATE TABLE events (id bigint PRIMARY KEY)");
        cluster.executeAndWait(0, "CREATE MATERIALIZED VIEW event_count AS SELECT count(*) AS row_count FROM events");
        simulation.runFor(Duration.ofSeconds(2));
    }

    private void restartNodesUnderLoad(IntConsumer stopNode) {
        IntStream.range(0, SESSION_COUNT).forEach(_ -> runTransactions(new SqlClient(cluster, CLIENT_NODE_ID)));
        IntStream.range(0, CLIENT_NODE_ID).forEach(nodeId -> {
            stopNode.accept(nodeId);
            simulation.runUntil(() -> !simulation.node(nodeId).isRunning(), Duration.ofSeconds(3));
            // About the time that a process needs to start.
            simulation.runFor(Duration.ofSeconds(2));
            cluster.startNodesAndWait();
        });
    }

    /** Repeats an interactive transaction and a view read that waits for it. */
    private void runTransactions(SqlClient client) {
        Runnable pause = () -> simulation.schedule(MILLISECONDS.toNanos(50), () -> runTransactions(client));
        Runnable read = () -> measure(client, pause, "SELECT row_count FROM event_count");
        Runnable commit = () -> measure(client, read, "COMMIT");
        measure(
                client,
                () -> simulation.schedule(MILLISECONDS.toNanos(10), commit),
                "BEGIN",
                "INSERT INTO events VALUES (" + ++lastKey + ") RETURNING id");
    }

    private void measure(SqlClient client, Runnable onAnswered, String... statements) {
        long startNanos = simulation.nowNanos();
        client.execute(Arrays.stream(statements).map(Statement::new).toList(), TIMEOUT, response -> {
            maxLatencyNanos = Math.max(maxLatencyNanos, simulation.nowNanos() - startNanos);
            if (!response.isSuccess()) {
                failures.add(response);
            }
            onAnswered.run();
        });
    }

    private Response execute(SqlClient client, String... statements) {
        return cluster.executeAndWait(client, TIMEOUT, statements);
    }
}
