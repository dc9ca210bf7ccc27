package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Values and statements that take many work budgets to decode, encode or bind must not take them on an event loop. */
class LoopWorkSimulationTest {
    private static final int TEXT_LENGTH = 1_500_000;
    private static final int DIGIT_COUNT = 50_000;
    private static final String WIDE_VALUES =
            "repeat('a', %d), repeat('7', %d)::numeric".formatted(TEXT_LENGTH, DIGIT_COUNT);

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(simulation, 3, new ClusterSettings(2, 3, 1, 2, 2, 2, 300));

    @BeforeEach
    void createTable() {
        cluster.startNodesAndWait();
        cluster.executeSql(0, "CREATE TABLE wide (id bigint PRIMARY KEY, parent bigint, body text, amount numeric)");
        cluster.executeSql(0, "INSERT INTO wide VALUES (1, 1, " + WIDE_VALUES + ")");
    }

    @AfterEach
    void checkLoopWork() {
        assertThat(simulation.takeMaxEventWorkUnits()).isBetween(1L, 5 * WorkMeter.BUDGET_UNITS / 2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, body, amount FROM wide",
                "SELECT id, amount + 1 AS next FROM wide",
                "SELECT parent, sum(amount), avg(amount), count(body) FROM wide GROUP BY parent",
                "SELECT parent, max(amount), count(DISTINCT amount) FROM wide GROUP BY parent",
                "SELECT a.id, b.body, b.amount FROM wide a FULL JOIN wide b ON a.parent = b.parent AND a.id <> b.id"
            })
    void viewIsBuiltMaintainedAndAudited(String query) {
        cluster.executeWithRetries("CREATE MATERIALIZED VIEW wide_view AS " + query);
        cluster.executeSql(0, "INSERT INTO wide VALUES (2, 1, " + WIDE_VALUES + ")");
        cluster.executeSql(0, "UPDATE wide SET amount = amount + 0.5 WHERE id = 1");
        assertThat(cluster.executeWithRetries("SELECT * FROM wide_view"))
                .containsExactlyInAnyOrderElementsOf(cluster.executeWithRetries(query));
        assertThat(cluster.executeWithRetries("SELECT lockstep.verify('wide_view')")
                        .getFirst())
                .contains("\"mismatch_count\": 0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, body, amount FROM wide WHERE id = 1",
                "SELECT n, body, amount FROM wide, generate_series(1, 4) AS n"
            })
    void insertCopiesWideRows(String query) {
        cluster.executeSql(0, "CREATE TABLE target (id bigint PRIMARY KEY, body text, amount numeric)");
        List<String> expectedRows = cluster.executeWithRetries(query);
        cluster.executeSql(
                0,
                "SET lockstep.atomicity = 'per_key'",
                "SET lockstep.read_consistency = 'latest'",
                "INSERT INTO target " + query);
        assertThat(cluster.executeWithRetries("SELECT * FROM target"))
                .containsExactlyInAnyOrderElementsOf(expectedRows);
    }

    @Test
    void staleWriteIsBoundAgain() {
        cluster.executeSql(0, "CREATE TABLE counters (id bigint PRIMARY KEY, total bigint)");
        cluster.executeSql(0, "INSERT INTO counters VALUES (1, 0)");
        String increment = "UPDATE counters SET total = total + 1 WHERE id = 1";
        SqlClient lockHolder = new SqlClient(cluster, 0);
        cluster.executeAndWait(lockHolder, SimulatedCluster.RECOVERY_TIMEOUT, "BEGIN", increment);
        List<SqlClient.Response> responses = new ArrayList<>();
        new SqlClient(cluster, 0)
                .execute(
                        List.of(new SqlClient.Statement(increment + " AND total <> 7".repeat(10_000))),
                        SqlClient.NO_TIMEOUT,
                        responses::add);
        simulation.runFor(Duration.ofMillis(100));
        cluster.executeSql(0, "ALTER TABLE counters ADD note text");
        cluster.executeAndWait(lockHolder, SimulatedCluster.RECOVERY_TIMEOUT, "ROLLBACK");
        simulation.runUntil(() -> !responses.isEmpty(), SimulatedCluster.RECOVERY_TIMEOUT);
        assertThat(responses.getFirst().tags()).containsExactly("UPDATE 1");
    }

    @Test
    void changeFeedDeliversWideRows() {
        cluster.executeSql(0, "INSERT INTO wide VALUES (2, 1, " + WIDE_VALUES + ")");
        List<String> rows = new ArrayList<>();
        SqlClient client = new SqlClient(cluster, 0);
        client.setCopyListener(row -> {
            if (row.length() > TEXT_LENGTH) {
                rows.add(row);
            }
        });
        client.sendRequest(
                new FrontendMessages().addQuery("COPY (SUBSCRIBE wide) TO STDOUT (FORMAT csv)"),
                SqlClient.NO_TIMEOUT,
                response -> {
                    throw new AssertionError("the feed ended: " + response);
                });
        simulation.runUntil(() -> rows.size() == 2, SimulatedCluster.RECOVERY_TIMEOUT);
        assertThat(rows)
                .doesNotHaveDuplicates()
                .allMatch(row -> row.endsWith("a".repeat(TEXT_LENGTH) + "," + "7".repeat(DIGIT_COUNT)));
    }
}
