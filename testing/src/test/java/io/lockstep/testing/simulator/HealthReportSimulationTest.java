package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.simulation.SimulatedNetwork;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Readiness, the system views and the metrics show only the health that a node can confirm. */
class HealthReportSimulationTest extends ScriptedSimulationBase {
    private static final String STATES = "SELECT string_agg(state, ' ' ORDER BY node_id) FROM lockstep.nodes";
    private static final String READ_ERRORS = "SELECT read_error FROM lockstep.view_builds WHERE state = 'active'";
    private static final String CURRENT_AUDITS = "SELECT DISTINCT row_count FROM lockstep.audits WHERE is_current";

    @Test
    void lastSurvivorReportsNoNodeAsUp() {
        ScriptedSession session = startCluster();
        runForSeconds(1);
        assertThat(session.execute(STATES)).isEqualTo("up up up");
        simulation.node(1).kill();
        simulation.node(2).kill();
        runForSeconds(10);

        MeterRegistry metrics = simulation.node(0).process().metrics();
        assertThat(session.execute(STATES)).isEqualTo("unknown unknown unknown");
        assertThat(session.execute("SELECT count(leader_node_id) FROM lockstep.shards"))
                .isEqualTo("0");
        assertThat(metrics.get("lockstep.cluster.nodes")
                        .tag("state", "up")
                        .gauge()
                        .value())
                .isZero();
        assertThat(metrics.get("lockstep.cluster.nodes")
                        .tag("state", "unknown")
                        .gauge()
                        .value())
                .isEqualTo(3);
        assertThat(metrics.get("lockstep.cluster.shards.leaderless").gauge().value())
                .isNaN();
        assertThat(cluster.isCaughtUp(0)).isFalse();

        cluster.startNodesAndWait();
        runForSeconds(1);
        assertThat(session.execute(STATES)).isEqualTo("up up up");
    }

    @Test
    void pausedNodeIsNotReadyUntilItsShardReplicasHaveCaughtUp() {
        startCluster(
                6,
                new ClusterSettings(2, 3, 1, 3, 1, 1, 300),
                id -> id < 3 ? List.of(Role.CONTROLLER) : List.of(Role.SHARD, Role.PROJECTOR, Role.VIEW, Role.GATEWAY));
        ScriptedSession session = openSession(3);
        session.execute("CREATE TABLE items (id int PRIMARY KEY)");
        simulation.node(5).pauseFor(Duration.ofSeconds(10));
        simulation
                .network()
                .setInterceptor((_, destination, message) ->
                        destination.equals(Service.REPLICATION.addressOn(5, destination.lane())) ? null : message);
        runForSeconds(5);
        session.execute("INSERT INTO items VALUES (1)");
        runForSeconds(15);
        assertThat(cluster.isCaughtUp(5)).isFalse();

        simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
        simulation.runUntil(() -> cluster.isCaughtUp(5), Duration.ofSeconds(5));
    }

    @Test
    void rowErrorIsReportedUntilItsRowIsDeleted() {
        ScriptedSession session = startCluster();
        session.execute(
                "CREATE TABLE divisors (n int PRIMARY KEY)",
                "CREATE MATERIALIZED VIEW quotients AS SELECT n FROM divisors WHERE 10 / n > 0");
        assertThat(session.execute(READ_ERRORS)).isEqualTo("null");

        session.execute("INSERT INTO divisors VALUES (0)");
        runForSeconds(1);
        assertThat(session.execute(READ_ERRORS)).isEqualTo("an expression fails for some rows");

        session.execute("DELETE FROM divisors WHERE n = 0");
        runForSeconds(5);
        assertThat(session.execute(READ_ERRORS)).isEqualTo("null");
    }

    @Test
    void errorOnAJoinedColumnIsReportedUntilItsRowIsCorrected() {
        ScriptedSession session = startCluster();
        session.execute(
                "CREATE TABLE products (id int PRIMARY KEY, pack int NOT NULL)",
                "CREATE TABLE orders (id int PRIMARY KEY, product_id int NOT NULL REFERENCES products, quantity int)",
                "INSERT INTO products VALUES (1, 2)",
                "INSERT INTO orders VALUES (1, 1, 6)",
                "CREATE MATERIALIZED VIEW packs AS SELECT o.id, o.quantity / p.pack AS pack_count"
                        + " FROM orders o JOIN products p ON p.id = o.product_id");
        assertThat(session.query("SELECT pack_count / (id - 1) FROM packs WHERE id = 1"))
                .isEqualTo("ERROR 22012");
        runForSeconds(1);
        assertThat(session.execute(READ_ERRORS))
                .as("after the client's own error")
                .isEqualTo("null");

        session.execute("UPDATE products SET pack = 0 WHERE id = 1");
        assertThat(session.query("SELECT * FROM packs WHERE id = 1")).isEqualTo("ERROR 22012");
        runForSeconds(1);
        assertThat(session.execute(READ_ERRORS)).isEqualTo("an expression fails for some rows");
        runForSeconds(30);
        assertThat(session.execute(READ_ERRORS)).isEqualTo("an expression fails for some rows");

        session.execute("UPDATE products SET pack = 3 WHERE id = 1");
        runForSeconds(20);
        assertThat(session.execute(READ_ERRORS)).isEqualTo("null");
    }

    @Test
    void lagGrowsWhileAViewWaitsForTheLastCut() {
        startCluster(
                4,
                new ClusterSettings(2, 3, 1, 1, 1, 1, 300),
                id -> id < 3 ? List.of(Role.CONTROLLER, Role.SHARD, Role.PROJECTOR) : List.of(Role.VIEW, Role.GATEWAY));
        ScriptedSession session = openSession(3);
        String lagQuery = "SELECT max(lag_ms) FROM lockstep.view_positions";
        session.execute(
                "CREATE TABLE items (id int PRIMARY KEY)", "CREATE MATERIALIZED VIEW copies AS SELECT id FROM items");
        runForSeconds(3);
        assertThat(session.queryInt(lagQuery)).isZero();

        simulation
                .network()
                .setInterceptor((_, destination, message) -> destination.nodeId() == 3
                                && message.getClass().getPackageName().contains(".stream")
                        ? null
                        : message);
        session.execute("INSERT INTO items VALUES (1)");
        runForSeconds(3);
        assertThat(session.queryInt(lagQuery)).isBetween(2000, 3100);

        simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
        runForSeconds(5);
        assertThat(session.queryInt(lagQuery)).isZero();
    }

    @Test
    void auditIsNotCurrentForAnotherViewOfTheSameName() {
        ScriptedSession session = startCluster();
        session.execute(
                "CREATE TABLE items (id int PRIMARY KEY)",
                "INSERT INTO items VALUES (1)",
                "CREATE MATERIALIZED VIEW copies AS SELECT id FROM items",
                "CREATE MATERIALIZED VIEW negatives AS SELECT id FROM items WHERE id < 0",
                "SELECT lockstep.verify('copies')");
        assertThat(session.execute(CURRENT_AUDITS)).isEqualTo("1");

        session.execute(
                "ALTER MATERIALIZED VIEW copies RENAME TO old_copies",
                "ALTER MATERIALIZED VIEW negatives RENAME TO copies");
        assertThat(session.execute(CURRENT_AUDITS)).isEmpty();

        assertThat(session.execute("SELECT lockstep.verify('copies')", CURRENT_AUDITS))
                .isEqualTo("0");
        session.execute("CREATE OR REPLACE MATERIALIZED VIEW copies AS SELECT id FROM items");
        assertThat(session.execute(CURRENT_AUDITS)).isEmpty();
    }
}
