package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.simulation.NetworkConditions;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.KnownBug;
import io.lockstep.testing.simulator.SqlClient.Response;
import io.lockstep.testing.simulator.SqlClient.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Linearizable reads over a slow network, while other sessions keep creating and dropping unrelated tables. */
class UnrelatedDdlSimulationTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Duration MAX_READ_DURATION = Duration.ofSeconds(1);
    private static final int DDL_SESSION_COUNT = 8;

    @RegisterExtension
    final KnownBug knownBug = new KnownBug();

    private final SimulationLogFilter logFilter = SimulationLogFilter.install();
    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(simulation, 3, new ClusterSettings(3, 3, 1, 0, 1, 2, 300));
    private int schemaChangeCount;

    @BeforeEach
    void createRelations() {
        cluster.startNodesAndWait();
        cluster.executeSql(0, "CREATE TABLE products (id int PRIMARY KEY, price int)");
        cluster.executeSql(0, "INSERT INTO products VALUES (1, 0)");
        cluster.executeSql(0, "CREATE MATERIALIZED VIEW prices AS SELECT id, price FROM products");
    }

    @AfterEach
    void removeLogFilter() {
        logFilter.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            session | SELECT price FROM products
            session | SELECT price FROM products WHERE id IN (1, 2, 3, 4, 5, 6)
            latest  | SELECT price FROM prices WHERE id = 1
            latest  | SELECT sum(price) FROM prices
            """)
    void readFinishesAndSeesAcknowledgedWrites(String consistency, String query) {
        List<SqlClient> readers = cluster.nodeIds().stream()
                .map(nodeId -> new SqlClient(cluster, nodeId))
                .toList();
        for (SqlClient reader : readers) {
            cluster.executeAndWait(reader, TIMEOUT, "SET lockstep.read_consistency = '" + consistency + "'");
        }
        startSchemaChanges();

        for (int price = 1; price <= 12; price++) {
            cluster.executeSql(0, "UPDATE products SET price = " + price + " WHERE id = 1");
            long startNanos = simulation.nowNanos();
            Response response = cluster.executeAndWait(readers.get(price % 3), TIMEOUT, query);

            assertThat(response.results()).as(response.message()).containsExactly(List.of(Integer.toString(price)));
            assertThat(Duration.ofNanos(simulation.nowNanos() - startNanos)).isLessThan(MAX_READ_DURATION);
        }
        assertThat(schemaChangeCount).isGreaterThan(2 * DDL_SESSION_COUNT);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO products SELECT max(id) + 1, 0 FROM products",
                "BEGIN; UPDATE products SET price = 1 WHERE id = 1; SELECT price FROM products; COMMIT"
            })
    void scanOfWritingTransactionFinishes(String sql) {
        startSchemaChanges();

        for (int nodeId : cluster.nodeIds()) {
            List<Response> responses = new ArrayList<>();
            new SqlClient(cluster, nodeId).execute(List.of(new Statement(sql)), true, TIMEOUT, responses::add);
            simulation.tryRunUntil(() -> !responses.isEmpty(), Duration.ofSeconds(10));

            knownBug.expectIntermittentFailure("response within twice lockstep.wait_timeout");
            assertThat(responses)
                    .as("response within twice lockstep.wait_timeout")
                    .isNotEmpty();
        }
    }

    private void startSchemaChanges() {
        simulation.network().setConditions(new NetworkConditions(Duration.ofMillis(40), 0, 0, 0, Duration.ZERO));
        for (int i = 0; i < DDL_SESSION_COUNT; i++) {
            repeatSchemaChanges(new SqlClient(cluster, i % 3), "other" + i, false);
        }
    }

    private void repeatSchemaChanges(SqlClient client, String table, boolean exists) {
        String sql = exists ? "DROP TABLE " + table : "CREATE TABLE " + table + " (id int PRIMARY KEY)";
        client.execute(List.of(new Statement(sql)), TIMEOUT, response -> {
            schemaChangeCount += response.isSuccess() ? 1 : 0;
            repeatSchemaChanges(client, table, exists != response.isSuccess());
        });
    }
}
