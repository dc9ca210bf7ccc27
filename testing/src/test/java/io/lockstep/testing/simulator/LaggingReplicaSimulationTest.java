package io.lockstep.testing.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.simulation.SimulatedNetwork;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Reads through a view node that is slow or stalled. Nodes 3 and 4 hold the views, and nodes 0 to 2 everything else. */
class LaggingReplicaSimulationTest {
    private static final int ITEM_COUNT = 8;

    private final Simulation simulation = new Simulation(1);
    private SimulatedCluster cluster;

    @Test
    void queryRestartsWhenTheCutOfItsFirstPartitionHasExpiredOnTheSecond() {
        startCluster(/* viewPartitions= */ 2, /* viewReplicas= */ 1);
        stallReplica(Integer.parseInt(
                cluster.executeSql(0, "SELECT min(node_id) FROM lockstep.view_positions WHERE partition_id = 0")
                        .getFirst()));
        writeFor(Duration.ofSeconds(3));
        simulation.schedule(
                SECONDS.toNanos(1), () -> simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE));

        assertThat(cluster.executeSql(0, "SELECT * FROM prices"))
                .containsExactlyInAnyOrderElementsOf(cluster.executeSql(0, "SELECT * FROM items"));
    }

    @Test
    void tokenReadDoesNotWaitForALaggingLocalReplica() {
        startCluster(/* viewPartitions= */ 1, /* viewReplicas= */ 2);
        stallReplica(3);
        writeFor(Duration.ofMillis(500));
        long startNanos = simulation.nowNanos();

        List<String> rows = cluster.executeSql(
                3, "BEGIN", "UPDATE items SET price = -1 WHERE id = 0", "COMMIT", "SELECT * FROM prices WHERE id = 0");

        assertThat(rows).containsExactly("0,-1");
        assertThat(simulation.nowNanos() - startNanos).isLessThan(MILLISECONDS.toNanos(50));
    }

    @Test
    void laggingReplicaDoesNotShowHalfOfARefill() {
        startCluster(/* viewPartitions= */ 1, /* viewReplicas= */ 2);
        simulation.schedule(SECONDS.toNanos(1), () -> stallReplica(3));
        cluster.executeSql(
                0, "BEGIN", "TRUNCATE items", "SELECT pg_sleep(2)", "INSERT INTO items VALUES (0, 7)", "COMMIT");

        assertThat(cluster.executeSql(3, "SELECT * FROM prices WHERE id = 0")).containsExactly("0,7");
    }

    @Test
    void restartedNodeDefersClientsUntilItsViewsHaveCaughtUp() {
        startCluster(/* viewPartitions= */ 1, /* viewReplicas= */ 2);
        simulation.node(3).crash();
        stallReplica(3);
        cluster.startNode(3);

        writeFor(Duration.ofSeconds(3));
        assertThat(cluster.getNode(3).shouldDeferClients()).isTrue();

        simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
        writeFor(Duration.ofSeconds(2));
        assertThat(cluster.getNode(3).shouldDeferClients()).isFalse();
    }

    /** A simulated loop iteration takes 10 microseconds on average. */
    @Test
    void pipelinedTokensDoNotTakeALoopIterationEach() {
        startCluster(/* viewPartitions= */ 1, /* viewReplicas= */ 2);
        long startNanos = simulation.nowNanos();

        cluster.executeSql(
                3,
                Collections.nCopies(1000, "SELECT set_config('lockstep.session', '', false)")
                        .toArray(String[]::new));

        assertThat(simulation.nowNanos() - startNanos).isLessThan(MILLISECONDS.toNanos(5));
    }

    @Test
    void pipelinedReadsOfSlowReplicasShareARoundTrip() {
        startCluster(/* viewPartitions= */ 2, /* viewReplicas= */ 1);
        cluster.executeSql(0, "CREATE INDEX ON prices (id)");
        simulation.network().setInterceptor((sender, destination, message) -> {
            if (sender.nodeId() != 4 || destination.nodeId() != 3) {
                return message;
            }
            simulation.schedule(
                    MILLISECONDS.toNanos(300), () -> simulation.network().deliver(sender, destination, message));
            return null;
        });
        List<Integer> ids =
                IntStream.range(0, 24).mapToObj(index -> index % ITEM_COUNT).toList();
        List<SqlClient.Response> responses = new ArrayList<>();

        new SqlClient(cluster, 3)
                .execute(
                        Lists.transform(ids, id -> new SqlClient.Statement("SELECT * FROM prices WHERE id = $1", id)),
                        /* isSimpleQuery= */ false,
                        SqlClient.NO_TIMEOUT,
                        responses::add);
        simulation.runUntil(() -> !responses.isEmpty(), Duration.ofMillis(700));

        assertThat(responses.getFirst().results()).isEqualTo(Lists.transform(ids, id -> List.of(id + ",0")));
    }

    private void startCluster(int viewPartitions, int viewReplicas) {
        cluster = new SimulatedCluster(
                simulation,
                5,
                new ClusterSettings(4, 3, viewPartitions, viewReplicas, 1, 1, 300),
                nodeId -> nodeId < 3
                        ? List.of(Role.CONTROLLER, Role.SHARD, Role.PROJECTOR, Role.GATEWAY)
                        : List.of(Role.VIEW, Role.GATEWAY));
        cluster.startNodesAndWait();
        cluster.executeSql(0, "CREATE TABLE items (id bigint PRIMARY KEY, price bigint)");
        IntStream.range(0, ITEM_COUNT).forEach(id -> cluster.executeSql(0, "INSERT INTO items VALUES (" + id + ", 0)"));
        cluster.executeSql(0, "CREATE MATERIALIZED VIEW prices AS SELECT id, price FROM items");
    }

    private void stallReplica(int nodeId) {
        simulation
                .network()
                .setInterceptor((_, destination, message) ->
                        destination.nodeId() == nodeId && message instanceof StreamMessage ? null : message);
    }

    private void writeFor(Duration duration) {
        long endNanos = simulation.nowNanos() + duration.toNanos();
        for (int count = 0; simulation.nowNanos() < endNanos; count++) {
            cluster.executeSql(0, "UPDATE items SET price = price + 1 WHERE id = " + count % ITEM_COUNT);
            simulation.runFor(Duration.ofMillis(50));
        }
    }
}
