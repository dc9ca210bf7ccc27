package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement is planned again after a schema change, and fails only if that changes what it has relied on. */
class StalePlanSimulationTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final String INCREMENT = "UPDATE counters SET n = n + 1 WHERE k = 1";

    private final SimulationLogFilter logFilter = SimulationLogFilter.install();

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(simulation, 3, new ClusterSettings(1, 3, 1, 0, 1, 2, 300));

    @BeforeEach
    void createTables() {
        cluster.startNodesAndWait();
        cluster.executeSql(0, "CREATE TABLE counters (k int PRIMARY KEY, n int)");
        cluster.executeSql(0, "INSERT INTO counters VALUES (1, 0)");
    }

    @AfterEach
    void removeLogFilter() {
        logFilter.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE counters SET n = n WHERE k = 1",
                "SELECT n FROM counters WHERE k = 1",
                "SELECT sum(n) FROM counters"
            })
    void everyStatementOfAWaitingRequestIsPlannedAgain(String secondStatement) {
        SqlClient.Response response =
                executeAcrossDdl("ALTER TABLE counters ADD note text", INCREMENT, secondStatement);

        assertThat(response.message()).isNull();
        assertThat(cluster.executeSql(0, "SELECT n FROM counters WHERE k = 1")).containsExactly("1");
    }

    @Test
    void sourceRowsSurviveAnAddedColumn() {
        SqlClient.Response response =
                executeAcrossDdl("ALTER TABLE counters ADD note text", "UPDATE counters SET n = 5 WHERE n = 0");

        assertThat(response.tags()).containsExactly("UPDATE 1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO items SELECT k, 2, 30, 40 FROM spare WHERE random() < 2 | ALTER TABLE items ADD c int; ALTER TABLE items DROP a
            INSERT INTO items SELECT k, 2, a, b FROM items WHERE random() < 2 | TRUNCATE items
            DELETE FROM items WHERE k = 1 RETURNING *        | ALTER TABLE items ADD c int; ALTER TABLE items DROP a
            """)
    void writeFailsIfItsRowsWouldChangeTheirMeaning(String write, String ddl) {
        createItemTables();

        assertThat(executeAcrossDdl(ddl, write).sqlState()).isEqualTo("40001");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DELETE FROM items WHERE a = 10       | ALTER TABLE items RENAME TO old; ALTER TABLE spare RENAME TO items | DELETE 1 | old
            UPDATE items SET id = 7 WHERE a = 10 | ALTER TABLE items RENAME a TO c; ALTER TABLE items RENAME b TO a   | UPDATE 0 | items
            """)
    void scanningWriteStartsOverUnderTheNewSchema(String write, String ddl, String expectedTag, String unchangedTable) {
        createItemTables();

        assertThat(executeAcrossDdl(ddl, write).tags()).containsExactly(expectedTag);
        assertThat(cluster.executeSql(0, "SELECT * FROM " + unchangedTable)).containsExactly("1,1,10,20");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DELETE FROM items WHERE a = 10       | ALTER TABLE items RENAME TO old; ALTER TABLE spare RENAME TO items
            UPDATE items SET id = 7 WHERE a = 10 | ALTER TABLE items RENAME a TO c; ALTER TABLE items RENAME b TO a
            """)
    void scanningWriteInABlockFailsIfItsRowsWouldChangeTheirMeaning(String write, String ddl) {
        createItemTables();

        assertThat(executeAcrossDdl(ddl, "BEGIN", write, "COMMIT").sqlState()).isEqualTo("40001");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            spare | ALTER TABLE items ADD c int; ALTER TABLE items DROP a | 1
            items | TRUNCATE items                                        | 0
            """)
    void writeThatSearchesItsKeyStartsOverUnderTheNewSchema(String source, String ddl, String rowCount) {
        createItemTables();

        assertThat(executeAcrossDdl(ddl, "INSERT INTO items SELECT k, 2, 30, 40 FROM " + source)
                        .tags())
                .containsExactly("INSERT 0 " + rowCount);
        assertThat(cluster.executeSql(0, "SELECT count(*) FROM items WHERE b = 30"))
                .containsExactly(rowCount);
    }

    @Test
    void valueThatWasReadThroughAViewDoesNotSurviveATruncate() {
        cluster.executeSql(1, "CREATE TABLE items (k int REFERENCES counters, id int, PRIMARY KEY (k, id))");
        cluster.executeSql(1, "INSERT INTO items VALUES (1, 1)");
        cluster.executeSql(1, "CREATE MATERIALIZED VIEW last_item AS SELECT max(id) AS id FROM items");

        assertThat(executeAcrossDdl("TRUNCATE items", "INSERT INTO items VALUES (1, (SELECT id + 1 FROM last_item))")
                        .sqlState())
                .isEqualTo("40001");
    }

    @Test
    void writeThatLocksFirstReadsUnderTheNewSchema() {
        cluster.executeSql(1, "CREATE TABLE items (k int PRIMARY KEY REFERENCES counters, a int, b int)");

        SqlClient.Response response = executeAcrossDdl(
                "ALTER TABLE items ADD c int; ALTER TABLE items DROP a",
                "INSERT INTO items SELECT 1, 30, 40 FROM counters");

        assertThat(response.message()).isNull();
        assertThat(cluster.executeSql(0, "SELECT k FROM items WHERE b = 30 AND c = 40"))
                .containsExactly("1");
    }

    @Test
    void preparedQueryFailsIfItsColumnsHaveOtherNames() {
        SqlClient client = new SqlClient(cluster, 0);
        cluster.executeAndWait(client, TIMEOUT, "PREPARE everything AS SELECT * FROM counters");
        cluster.executeSql(0, "ALTER TABLE counters ADD stock int", "ALTER TABLE counters DROP n");

        assertThat(cluster.executeAndWait(client, TIMEOUT, "EXECUTE everything").sqlState())
                .isEqualTo("0A000");
    }

    @Test
    void preparedWriteKeepsItsParameterTypesAfterAColumnIsWidened() {
        SqlClient client = new SqlClient(cluster, 0);
        cluster.executeAndWait(client, TIMEOUT, "PREPARE addition AS INSERT INTO counters VALUES ($1, $2)");
        cluster.executeSql(0, "ALTER TABLE counters ALTER n TYPE bigint");

        assertThat(cluster.executeAndWait(client, TIMEOUT, "EXECUTE addition(2, 5)")
                        .message())
                .isNull();
        assertThat(cluster.executeSql(0, "SELECT n FROM counters WHERE k = 2")).containsExactly("5");
    }

    private void createItemTables() {
        for (String table : List.of("items", "spare")) {
            cluster.executeSql(
                    1,
                    "CREATE TABLE " + table
                            + " (k int REFERENCES counters, id int, a int, b int, PRIMARY KEY (k, id))");
            cluster.executeSql(1, "INSERT INTO " + table + " VALUES (1, 1, 10, 20)");
        }
    }

    /** Commits {@code ddl} while {@code statements} wait for the lock on the shard key value 1. */
    private SqlClient.Response executeAcrossDdl(String ddl, String... statements) {
        SqlClient lockHolder = new SqlClient(cluster, 0);
        cluster.executeAndWait(lockHolder, TIMEOUT, "BEGIN", INCREMENT);
        List<SqlClient.Response> responses = new ArrayList<>();
        new SqlClient(cluster, 1)
                .execute(Stream.of(statements).map(SqlClient.Statement::new).toList(), TIMEOUT, responses::add);
        simulation.runFor(Duration.ofMillis(100));

        cluster.executeSql(0, ddl.split("; "));
        cluster.executeAndWait(lockHolder, TIMEOUT, "ROLLBACK");
        simulation.runUntil(() -> !responses.isEmpty(), TIMEOUT);
        return responses.getFirst();
    }
}
