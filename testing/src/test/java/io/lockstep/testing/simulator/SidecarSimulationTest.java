package io.lockstep.testing.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Gateways that {@code lockstep gateway} starts beside applications. All times are virtual. */
class SidecarSimulationTest extends ScriptedSimulationBase {
    private static final int FIRST_SIDECAR_ID = 100;
    private static final int START_MILLIS = 400;
    private static final int HEARTBEAT_INTERVAL_MILLIS = 200;
    private static final String PLACEMENT_QUERY = "SELECT DISTINCT partition_id, node_id FROM lockstep.view_positions"
            + " UNION ALL SELECT shard_id, leader_node_id FROM lockstep.shards ORDER BY 1, 2";

    private ScriptedSession admin;

    @BeforeEach
    void createView() {
        startCluster(3, new ClusterSettings(3, 3, 3, 2, 1, 2, 300), _ -> List.of(Role.values()));
        admin = openSession(0);
        admin.execute(
                "CREATE TABLE items (id bigint PRIMARY KEY, price bigint)",
                "INSERT INTO items VALUES (1, 10)",
                "CREATE MATERIALIZED VIEW prices AS TABLE items");
    }

    @Test
    void hundredsComeAndGoWithoutStarvingDdlOrChangingPlacement() {
        runForSeconds(5);
        String placement = admin.execute(PLACEMENT_QUERY);
        int sidecarCount = 200;
        for (int index = 0; index < sidecarCount; index++) {
            int nodeId = FIRST_SIDECAR_ID + index;
            simulation.schedule(MILLISECONDS.toNanos(50L * index), () -> startSlowly(nodeId));
            simulation.schedule(MILLISECONDS.toNanos(50L * index + 4000), () -> cluster.shutDownNode(nodeId));
        }

        long slowestNanos = 0;
        for (int index = 0; index < 30; index++) {
            simulation.runFor(Duration.ofMillis(400));
            long startNanos = simulation.nowNanos();
            admin.execute("CREATE TABLE added_" + index + " (id bigint PRIMARY KEY)");
            slowestNanos = Math.max(slowestNanos, simulation.nowNanos() - startNanos);
        }
        runForSeconds(10);

        // Each of the two steps of the statement may wait for a sidecar that has joined just before it.
        assertThat(NANOSECONDS.toMillis(slowestNanos)).isLessThan(2 * (START_MILLIS + HEARTBEAT_INTERVAL_MILLIS));
        assertThat(admin.execute(PLACEMENT_QUERY)).isEqualTo(placement);
        assertThat(admin.execute("SELECT node_id FROM lockstep.nodes ORDER BY 1"))
                .isEqualTo("0;1;2");
    }

    @Test
    void sidecarThatJoinsDuringDdlServesItsResult() {
        for (int index = 0; index < 20; index++) {
            int nodeId = FIRST_SIDECAR_ID + index;
            startSlowly(nodeId);
            simulation.runFor(Duration.ofMillis(10L * index));
            admin.execute("DROP MATERIALIZED VIEW prices; CREATE MATERIALIZED VIEW prices AS SELECT id, " + index
                    + " AS price FROM items");

            assertThat(connectWhenReady(nodeId).execute("SELECT price FROM prices WHERE id = 1"))
                    .isEqualTo(Integer.toString(index));
        }
    }

    @Test
    void killedSidecarIsForgottenAndACutOffOneReturns() {
        cluster.startSidecar(FIRST_SIDECAR_ID);
        cluster.startSidecar(FIRST_SIDECAR_ID + 1);
        ScriptedSession session = connectWhenReady(FIRST_SIDECAR_ID);
        runForSeconds(1);

        isolateNode(FIRST_SIDECAR_ID);
        simulation.node(FIRST_SIDECAR_ID + 1).kill();
        runForSeconds(65);
        admin.execute(
                "DROP MATERIALIZED VIEW prices; CREATE MATERIALIZED VIEW prices AS SELECT id, 7 price FROM items");

        assertThat(admin.queryInt("SELECT count(*) FROM lockstep.nodes")).isEqualTo(3);
        assertThat(session.query("SELECT price FROM prices WHERE id = 1")).startsWith("ERROR");

        simulation.network().heal();
        runForSeconds(12);

        assertThat(admin.queryInt("SELECT count(*) FROM lockstep.nodes")).isEqualTo(4);
        assertThat(session.execute("SELECT price FROM prices WHERE id = 1")).isEqualTo("7");
    }

    /** The ids are equal modulo the number of ranges of process ids. */
    @Test
    void sessionsOfDifferentSidecarsHaveDifferentProcessIds() {
        List<Integer> nodeIds =
                IntStream.range(1, 4).mapToObj(index -> 21_474 * index).toList();
        nodeIds.forEach(cluster::startSidecar);
        List<ScriptedSession> sessions =
                nodeIds.stream().map(this::connectWhenReady).toList();

        admin.execute("SELECT pg_terminate_backend(" + sessions.getFirst().queryInt("SELECT pg_backend_pid()") + ")");

        assertThat(sessions.stream().map(session -> session.query("SELECT 1").startsWith("ERROR")))
                .containsExactly(true, false, false);
    }

    /** A new JVM takes a while between its join and its first status. */
    private void startSlowly(int nodeId) {
        cluster.startSidecar(nodeId);
        simulation.schedule(
                MILLISECONDS.toNanos(1), () -> simulation.node(nodeId).pauseFor(Duration.ofMillis(START_MILLIS)));
    }

    private ScriptedSession connectWhenReady(int nodeId) {
        simulation.runUntil(() -> cluster.acceptsClients(nodeId), SimulatedCluster.RECOVERY_TIMEOUT);
        return openSession(nodeId);
    }
}
