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

/** Statements that overlap another transaction's commit have the result of a serial order, or fail. */
class IsolationSimulationTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final String RENEW = "UPDATE items SET quantity = 5, expires_at = '2999-01-01' WHERE k = 1";
    private static final String SELECT_TOTALS = "SELECT total FROM items WHERE k = 1 ORDER BY id";

    private final SimulationLogFilter logFilter = SimulationLogFilter.install();

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(simulation, 3, new ClusterSettings(1, 3, 1, 0, 1, 2, 300));

    @BeforeEach
    void createTables() {
        cluster.startNodesAndWait();
        cluster.executeSql(
                0,
                "CREATE TABLE items (k int, id int, quantity int, total int, expires_at timestamptz, PRIMARY KEY (k, id))");
        cluster.executeSql(0, "CREATE TABLE prices (id int PRIMARY KEY, price int)");
        cluster.executeSql(
                0, "INSERT INTO items VALUES (1, 1, 1, 0, '1960-01-01')", "INSERT INTO prices VALUES (1, 10)");
    }

    @AfterEach
    void removeLogFilter() {
        logFilter.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "k = 1 AND expires_at < clock_timestamp()",
                "total IS NULL OR expires_at < clock_timestamp()",
                "k = 1 AND quantity < 2 + random() AND pg_try_advisory_xact_lock(id)",
                "k = 1 AND EXISTS (SELECT FROM prices p WHERE p.id = quantity)",
                "EXISTS (SELECT FROM prices p WHERE p.id = quantity)"
            })
    void deleteKeepsARowThatNoLongerMatches(String condition) {
        assertThat(executeAcrossCommit(RENEW, "DELETE FROM items WHERE " + condition)
                        .tags())
                .containsExactly("DELETE 0");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE items SET total = (SELECT price * quantity FROM prices) WHERE k = 1",
                "UPDATE items SET total = (SELECT price * quantity FROM prices)",
                "UPDATE items SET total = (SELECT 10 * sum(quantity) FROM items WHERE k = 1) WHERE k = 1",
                "UPDATE items i SET total = 10 * o.quantity FROM items o WHERE i.k = 1 AND o.k = i.k"
            })
    void updateComputesFromTheLockedRows(String update) {
        assertThat(executeAcrossCommit(RENEW, update).tags()).containsExactly("UPDATE 1");
        assertThat(cluster.executeSql(0, SELECT_TOTALS)).containsExactly("50");
    }

    @Test
    void statementWithTooManyKeysToLockFirstFailsOnAChangedRow() {
        String perKey = "SET LOCAL lockstep.atomicity = 'per_key'";
        cluster.executeSql(0, "BEGIN", perKey, "INSERT INTO items SELECT generate_series(2, 100), 1, 1", "COMMIT");

        SqlClient.Response response = executeAcrossCommit(
                RENEW,
                "BEGIN",
                perKey,
                "DELETE FROM items WHERE EXISTS (SELECT FROM prices p WHERE p.id = quantity)",
                "COMMIT");

        assertThat(response.sqlState()).isEqualTo("40001");
        assertThat(cluster.executeSql(0, "SELECT count(*) FROM items")).containsExactly("100");
    }

    @ParameterizedTest
    @ValueSource(strings = {"k = 1", "k IN (1, 2)"})
    void updateSelectsItsRowsUnderTheLock(String condition) {
        SqlClient.Response response = executeAcrossCommit(
                "UPDATE items SET id = 2 WHERE k = 1",
                "SET lockstep.atomicity = 'per_key'",
                "UPDATE items SET expires_at = clock_timestamp() WHERE " + condition);

        assertThat(response.tags()).containsExactly("SET", "UPDATE 1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT 1, max(id) + 1 FROM items WHERE k = 1",
                "SELECT 1, max(id) + 1 FROM items",
                "SELECT k, max(id) + 1 FROM items WHERE k = 1 GROUP BY k",
                "SELECT k, id + 1 FROM items WHERE k = 1 ORDER BY id DESC LIMIT 1",
                "VALUES (1, (SELECT max(id) + 1 FROM items WHERE k = 1))"
            })
    void insertReadsItsOwnKeyUnderTheLock(String source) {
        SqlClient.Response response =
                executeAcrossCommit("INSERT INTO items VALUES (1, 2)", "INSERT INTO items " + source);

        assertThat(response.message()).isNull();
        assertThat(cluster.executeSql(0, "SELECT id FROM items ORDER BY id")).containsExactly("1", "2", "3");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            default_transaction_isolation = 'serializable'    | items WHERE k = 1
            default_transaction_isolation = 'repeatable read' | items
            default_transaction_isolation = 'serializable'    | quantities WHERE k = 1
            default_transaction_read_only = on                | items WHERE k = 1
            default_transaction_read_only = on                | quantities WHERE k = 1 LIMIT 1
            """)
    void pipelineRepeatsItsReads(String setting, String source) {
        cluster.executeSql(0, "CREATE MATERIALIZED VIEW quantities AS SELECT k, id, quantity FROM items");
        SqlClient reader = new SqlClient(cluster, 0);
        cluster.executeAndWait(reader, TIMEOUT, "SET " + setting);
        String query = "SELECT quantity FROM " + source;

        List<SqlClient.Response> reads =
                startPipeline(reader, query, "SELECT 0 WHERE pg_sleep(2)::text = 'none'", query);
        List<SqlClient.Response> writes = startPipeline(new SqlClient(cluster, 0), RENEW);
        simulation.runUntil(() -> !reads.isEmpty() && !writes.isEmpty(), TIMEOUT);

        assertThat(writes.getFirst().tags()).containsExactly("UPDATE 1");
        assertThat(reads.getFirst().message()).isNull();
        assertThat(reads.getFirst().results()).containsExactly(List.of("1"), List.of(), List.of("1"));
    }

    @Test
    void rollbackToSavepointRestoresTheTransactionModes() {
        SqlClient client = new SqlClient(cluster, 0);
        cluster.executeAndWait(client, TIMEOUT, "BEGIN", "SAVEPOINT s", "SET TRANSACTION READ ONLY", SELECT_TOTALS);
        cluster.executeSql(0, "UPDATE items SET total = 7 WHERE k = 1");

        SqlClient.Response response = cluster.executeAndWait(
                client, TIMEOUT, "ROLLBACK TO s", "SELECT sum(total) FROM items", RENEW, "COMMIT");

        assertThat(response.message()).isNull();
        assertThat(response.results()).contains(List.of("7"));
    }

    @Test
    void skippedCommitKeepsTheSavepoints() {
        SqlClient client = new SqlClient(cluster, 0);
        cluster.executeAndWait(client, TIMEOUT, "BEGIN", "UPDATE items SET total = 7 WHERE k = 1", "SAVEPOINT attempt");

        assertThat(cluster.executeAndWait(client, TIMEOUT, "INSERT INTO items VALUES (1, 1)", "COMMIT")
                        .sqlState())
                .isEqualTo("23505");

        assertThat(cluster.executeAndWait(client, TIMEOUT, "ROLLBACK TO attempt", "COMMIT")
                        .message())
                .isNull();
        assertThat(cluster.executeSql(0, SELECT_TOTALS)).containsExactly("7");
    }

    /** Starts {@code statements} while another transaction has run {@code write}, and then commits that transaction. */
    private SqlClient.Response executeAcrossCommit(String write, String... statements) {
        SqlClient lockHolder = new SqlClient(cluster, 0);
        assertThat(cluster.executeAndWait(lockHolder, TIMEOUT, "BEGIN", write).message())
                .isNull();
        List<SqlClient.Response> responses = startPipeline(new SqlClient(cluster, 1), statements);
        assertThat(cluster.executeAndWait(lockHolder, TIMEOUT, "COMMIT").message())
                .isNull();
        simulation.runUntil(() -> !responses.isEmpty(), TIMEOUT);
        return responses.getFirst();
    }

    /** Runs {@code statements} until they block, and returns the list that receives their response. */
    private List<SqlClient.Response> startPipeline(SqlClient client, String... statements) {
        List<SqlClient.Response> responses = new ArrayList<>();
        client.execute(Stream.of(statements).map(SqlClient.Statement::new).toList(), TIMEOUT, responses::add);
        simulation.runFor(Duration.ofMillis(500));
        return responses;
    }
}
