package io.lockstep.testing.simulator;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.simulation.SimulatedNetwork;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.SqlState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Overloads the view replicas of a simulated cluster, by giving their input a limited bandwidth. */
class BackpressureSimulationTest {
    private static final int CLIENT_COUNT = 300;
    private static final Duration THINK_TIME = Duration.ofMillis(500);

    /** About 200 of this test's rows per second, a third of what the clients offer. */
    private static final long NANOS_PER_CHANGE = MICROSECONDS.toNanos(5000);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(simulation, 3, new ClusterSettings(2, 3, 1, 3, 1, 1, 300));
    private final Multiset<String> outcomes = HashMultiset.create();
    private long lastRowId;
    private boolean isWriting = true;

    @BeforeEach
    void startCluster() {
        cluster.startNodesAndWait();
        assertThat(cluster.executeAndWait(0, "CREATE TABLE events (id bigint PRIMARY KEY)")
                        .isSuccess())
                .isTrue();
        assertThat(cluster.executeAndWait(0, "CREATE TABLE unviewed (id bigint PRIMARY KEY)")
                        .isSuccess())
                .isTrue();
        assertThat(cluster.executeAndWait(0, "CREATE MATERIALIZED VIEW copies AS SELECT id FROM events")
                        .isSuccess())
                .isTrue();
        for (int i = 0; i < CLIENT_COUNT; i++) {
            scheduleWrite(new SqlClient(cluster, 0));
        }
    }

    @Test
    void overloadKeepsLagBoundedAndRefusesTheExcess() {
        simulation.network().setInterceptor(new FrameThrottle(simulation, NANOS_PER_CHANGE));
        simulation.runFor(Duration.ofSeconds(14));
        int earlierCommitCount = outcomes.count("committed");
        outcomes.clear();
        for (int second = 0; second < 5; second++) {
            simulation.runFor(Duration.ofSeconds(1));
            assertThat(queryLong("SELECT max(lag_ms) FROM lockstep.view_positions"))
                    .isLessThan(1500);
            assertThat(cluster.executeAndWait(0, "INSERT INTO unviewed VALUES (" + second + ")")
                            .isSuccess())
                    .isTrue();
        }

        assertThat(outcomes.elementSet()).containsOnly("committed", SqlState.INSUFFICIENT_RESOURCES);
        assertThat(outcomes.count("committed")).isBetween(800, 1200);
        isWriting = false;
        simulation.runFor(Duration.ofSeconds(3));
        assertThat(queryLong("SELECT count(*) FROM copies"))
                .isEqualTo(earlierCommitCount + outcomes.count("committed"));
    }

    @Test
    void stalledViewsRefuseNoWrite() {
        simulation
                .network()
                .setInterceptor((_, _, message) -> message instanceof StreamMessage.Frames ? null : message);
        simulation.runFor(Duration.ofSeconds(3));
        simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(outcomes.elementSet()).containsOnly("committed");
        assertThat(outcomes.size()).isGreaterThan(2800);
    }

    @Test
    void viewsThatCatchUpAfterALargeTransactionRefuseNoWrite() {
        simulation.network().setInterceptor(new FrameThrottle(simulation, NANOS_PER_CHANGE / 5));
        simulation.runFor(Duration.ofSeconds(2));
        cluster.executeSql(0, "INSERT INTO events SELECT -n FROM generate_series(1, 3000) n");
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(queryLong("SELECT max(lag_ms) FROM lockstep.view_positions")).isGreaterThan(1500);
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(outcomes.elementSet()).containsOnly("committed");
        assertThat(queryLong("SELECT max(lag_ms) FROM lockstep.view_positions")).isLessThan(500);
    }

    @Test
    void overloadAfterAStallIsPaced() {
        simulation.network().setInterceptor(new FrameThrottle(simulation, NANOS_PER_CHANGE));
        cluster.executeSql(0, "INSERT INTO events SELECT -n FROM generate_series(1, 400) n");
        simulation.runFor(Duration.ofSeconds(40));

        assertThat(queryLong("SELECT max(lag_ms) FROM lockstep.view_positions")).isLessThan(1500);
    }

    @Test
    void bulkLoadWaitsThroughALongStall() {
        simulation
                .network()
                .setInterceptor((_, _, message) -> message instanceof StreamMessage.Frames ? null : message);
        simulation.runFor(Duration.ofSeconds(2));
        SqlClient loader = new SqlClient(cluster, 0);
        loader.execute(
                List.of(new SqlClient.Statement("SET lockstep.atomicity = 'per_key'")),
                SqlClient.NO_TIMEOUT,
                _ -> loader.execute(
                        List.of(new SqlClient.Statement(
                                "INSERT INTO events SELECT -n FROM generate_series(1, 300000) n")),
                        SqlClient.NO_TIMEOUT,
                        response -> outcomes.add(response.isSuccess() ? "loaded" : response.sqlState())));

        simulation.runFor(Duration.ofSeconds(15));
        assertThat(outcomes.elementSet()).containsOnly("committed");

        isWriting = false;
        simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
        simulation.runUntil(() -> outcomes.contains("loaded"), Duration.ofMinutes(2));
    }

    @Test
    void largeTransactionsKeepTheLagOfAFlatJoinBounded() {
        createFlatJoin();
        simulation.network().setInterceptor(new FrameThrottle(simulation, NANOS_PER_CHANGE / 5));
        repeatWrite(
                new SqlClient(cluster, 0),
                "INSERT INTO lines SELECT 1, n, 1, 0 FROM generate_series($1 * 500 + 1, $1 * 500 + 500) n");

        simulation.runFor(Duration.ofSeconds(30));
        outcomes.clear();
        for (int second = 0; second < 10; second++) {
            simulation.runFor(Duration.ofSeconds(1));
            assertThat(queryLong("SELECT max(lag_ms) FROM lockstep.view_positions"))
                    .isLessThan(5000);
        }
        assertThat(outcomes.elementSet()).containsOnly("committed");
        assertThat(outcomes.size()).isGreaterThan(5);
    }

    @Test
    void pacedLargeTransactionHoldsNoLockAndSurvivesACancellation() {
        createFlatJoin();
        simulation
                .network()
                .setInterceptor((_, _, message) -> message instanceof StreamMessage.Frames ? null : message);
        var writer = new ScriptedSession(cluster, 0);
        int version = 0;
        do {
            writer.sendQuery("UPDATE lines SET version = " + ++version + " WHERE cart_id = 1");
            simulation.runFor(Duration.ofMillis(250));
        } while (writer.hasResponse() && version < 50);
        var other = new ScriptedSession(cluster, 0);
        other.sendQuery("SELECT version FROM lines WHERE cart_id = 1 AND id = 1 FOR UPDATE NOWAIT");

        assertThat(other.awaitResult()).isEqualTo(Integer.toString(version));
        assertThat(writer.hasResponse()).isFalse();
        writer.cancelStatement();
        assertThat(writer.awaitResult()).isEmpty();
    }

    @Test
    void showsWhichReplicasABuildWaitsFor() {
        isWriting = false;
        cluster.executeSql(0, "INSERT INTO unviewed SELECT n FROM generate_series(1, 50) n");
        simulation
                .network()
                .setInterceptor((_, _, message) -> message instanceof StreamMessage.Frames ? null : message);
        new SqlClient(cluster, 0)
                .execute(
                        List.of(new SqlClient.Statement("CREATE MATERIALIZED VIEW built AS TABLE unviewed")),
                        SqlClient.NO_TIMEOUT,
                        _ -> {});
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(cluster.executeSql(
                        0,
                        "SELECT concat_ws(' ', view_name, role, count(*), sum(rows_done), bool_and(is_done)::text)"
                                + " FROM lockstep.build_progress GROUP BY view_name, role ORDER BY role"))
                .containsExactly("built projector 1 50 true", "built view 3 0 false");
    }

    private void createFlatJoin() {
        isWriting = false;
        new ScriptedSession(cluster, 0)
                .execute(
                        "CREATE TABLE lines (cart_id int, id bigint, product_id int, version bigint, PRIMARY KEY (cart_id, id))",
                        "CREATE TABLE products (id int PRIMARY KEY, name text)",
                        "INSERT INTO products VALUES (1, 'a')",
                        "INSERT INTO lines SELECT 1, n, 1, 0 FROM generate_series(1, 500) n",
                        """
                        CREATE MATERIALIZED VIEW named_lines WITH (join_strategy = 'flat') AS
                        SELECT l.id, l.version, p.name FROM lines l JOIN products p ON p.id = l.product_id
                        """);
    }

    private void repeatWrite(SqlClient client, String sql) {
        client.execute(List.of(new SqlClient.Statement(sql, ++lastRowId)), true, SqlClient.NO_TIMEOUT, response -> {
            outcomes.add(response.isSuccess() ? "committed" : response.sqlState());
            simulation.schedule(MILLISECONDS.toNanos(150), () -> repeatWrite(client, sql));
        });
    }

    private long queryLong(String sql) {
        return Long.parseLong(
                cluster.executeAndWait(0, sql).results().getFirst().getFirst());
    }

    private void scheduleWrite(SqlClient client) {
        simulation.schedule(simulation.random().nextLong(2 * THINK_TIME.toNanos()), () -> {
            if (isWriting) {
                var insert = new SqlClient.Statement("INSERT INTO events VALUES ($1)", ++lastRowId);
                client.execute(List.of(insert), SqlClient.NO_TIMEOUT, response -> {
                    outcomes.add(response.isSuccess() ? "committed" : response.sqlState());
                    scheduleWrite(client);
                });
            }
        });
    }
}
