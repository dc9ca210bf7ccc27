package io.lockstep.testing.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.simulation.SimulatedNetwork;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.SqlState;
import io.lockstep.testing.simulator.SqlClient.Response;
import io.lockstep.testing.simulator.SqlClient.Statement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Changes a price three times as often as a flat view can rewrite the product's orders. */
class MergedCutsSimulationTest {
    private static final long REPRICING_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
    private static final long NANOS_PER_CHANGE = MILLISECONDS.toNanos(3);
    private static final String CREATE_VIEW =
            "CREATE MATERIALIZED VIEW by_price AS SELECT price, order_id FROM orders JOIN products USING (product_id)";
    private static final String READ_TABLE = "SELECT price FROM products WHERE product_id = 1";
    private static final String READ_VIEW = "SELECT price FROM by_price GROUP BY price HAVING count(*) = 50";

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(simulation, 3, new ClusterSettings(2, 3, 1, 3, 1, 1, 300));

    @BeforeEach
    void startRepricing() {
        cluster.startNodesAndWait();
        execute(0, "CREATE TABLE products (product_id bigint PRIMARY KEY, price bigint)");
        execute(0, "CREATE TABLE orders (product_id bigint, order_id bigint, PRIMARY KEY (product_id, order_id))");
        execute(0, "INSERT INTO products VALUES (1, 0)", "INSERT INTO orders SELECT 1, generate_series(1, 50)");
        simulation.network().setInterceptor(new FrameThrottle(simulation, NANOS_PER_CHANGE));
        scheduleRepricing(new SqlClient(cluster, 0));
        execute(0, CREATE_VIEW);
        simulation.runFor(Duration.ofSeconds(100));
    }

    @Test
    void viewStaysWithinTheWaitTimeoutAndCoversTheToken() {
        for (int i = 0; i < 12; i++) {
            List<Long> prices = parseNumbers(execute(i % 3, READ_TABLE, READ_VIEW));

            assertThat(prices).hasSize(2).isSorted();
        }
    }

    @Test
    void transactionAtASkippedCutFailsInsteadOfReadingAnOlderState() {
        int failureCount = 0;
        for (int i = 0; i < 12; i++) {
            simulation.runFor(Duration.ofMillis(simulation.random().nextInt(500)));
            Response response = cluster.executeAndWait(i % 3, "BEGIN READ ONLY", READ_TABLE, READ_VIEW, "COMMIT");
            if (response.isSuccess()) {
                assertThat(parseNumbers(response).getLast())
                        .isEqualTo(parseNumbers(response).getFirst());
            } else {
                assertThat(response.sqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
                failureCount++;
            }
        }
        assertThat(failureCount).isPositive();
    }

    @Test
    void pinnedCutOutlivesTheHistoryRetention() {
        execute(0, "ALTER SYSTEM SET history_retention_seconds = 5");
        SqlClient reader = new SqlClient(cluster, 1);
        simulation.network().setInterceptor(SimulatedNetwork.Interceptor.NONE);
        simulation.runFor(Duration.ofSeconds(10));
        Response first = cluster.executeAndWait(reader, Duration.ofMinutes(1), "BEGIN READ ONLY", READ_VIEW);
        assertThat(parseNumbers(first)).hasSize(1);

        simulation.network().setInterceptor(new FrameThrottle(simulation, NANOS_PER_CHANGE));
        simulation.runFor(Duration.ofSeconds(100));

        assertThat(parseNumbers(cluster.executeAndWait(reader, Duration.ofMinutes(1), READ_VIEW)))
                .isEqualTo(parseNumbers(first));
    }

    @Test
    void auditComparesTheViewAtTheEndOfASpan() {
        Response verification = execute(0, "SELECT lockstep.verify('by_price') ->> 'row_count'");
        Response continuousAudits = execute(
                0,
                "SELECT count(*) - 1 FROM lockstep.audits WHERE row_count = 50 AND mismatch_count = 0 AND detail = ''");

        assertThat(parseNumbers(verification)).containsExactly(50L);
        assertThat(parseNumbers(continuousAudits).getFirst()).isGreaterThan(1);
    }

    private void scheduleRepricing(SqlClient client) {
        var update = new Statement("UPDATE products SET price = price + 1 WHERE product_id = 1");
        simulation.schedule(
                REPRICING_INTERVAL_NANOS,
                () -> client.execute(List.of(update), SqlClient.NO_TIMEOUT, response -> {
                    assertThat(response.isSuccess()).as("%s", response).isTrue();
                    scheduleRepricing(client);
                }));
    }

    private Response execute(int nodeId, String... statements) {
        Response response = cluster.executeAndWait(nodeId, statements);
        assertThat(response.isSuccess()).as("%s", response).isTrue();
        return response;
    }

    private static List<Long> parseNumbers(Response response) {
        return response.results().stream()
                .flatMap(List::stream)
                .map(Long::valueOf)
                .toList();
    }
}
