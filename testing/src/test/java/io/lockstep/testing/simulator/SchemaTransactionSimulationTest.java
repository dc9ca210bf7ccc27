package io.lockstep.testing.simulator;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Range;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.simulation.NetworkConditions;
import io.lockstep.simulation.Simulation;
import io.lockstep.testing.simulator.SqlClient.Response;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Without a node failure, a transaction with DDL commits whole or not at all, in each order in which its parts can commit. */
class SchemaTransactionSimulationTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int ROUND_COUNT = 3;

    private static final List<String> SETUP = List.of(
            "DROP TABLE IF EXISTS items, versions, obsolete, added, children CASCADE",
            "CREATE TABLE items (k int, id int, amount int, x int, PRIMARY KEY (k, id))",
            "CREATE TABLE versions (k int PRIMARY KEY, x int)",
            "CREATE TABLE obsolete (k int PRIMARY KEY)",
            "CREATE MATERIALIZED VIEW item_ids AS SELECT k, id FROM items",
            "INSERT INTO items VALUES (1, 1, 1, 1)");

    private static final String[] STATE_QUERIES = {
        "SET lockstep.read_consistency = 'latest'",
        """
        SELECT relname, attname, attnotnull FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
        WHERE relname IN ('items', 'obsolete', 'added', 'item_ids') ORDER BY 1, 2""",
        "SELECT conname FROM pg_constraint WHERE contype <> 'p' AND conname NOT LIKE 'children%' ORDER BY 1",
        "SELECT id, amount, x FROM items WHERE k = 1 ORDER BY id",
        "SELECT k FROM versions"
    };

    private static final String ADD_CHECK = "ALTER TABLE items ADD CHECK (amount > 0)";
    private static final String ADD_VERSION = "INSERT INTO versions (k) VALUES (1)";
    private static final String ADD_ITEM = "INSERT INTO items (k, id, amount) VALUES (1, 2, 2)";
    private static final String REPLACE_VIEW =
            "CREATE OR REPLACE MATERIALIZED VIEW item_ids AS SELECT k, id, b FROM items";

    private static final List<List<String>> MIGRATIONS = List.of(
            createBlock(ADD_CHECK, ADD_VERSION),
            createBlock("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", ADD_CHECK, ADD_VERSION),
            createBlock("ALTER TABLE items ADD UNIQUE (k, amount)", ADD_VERSION),
            createBlock("ALTER TABLE items ADD b int NOT NULL DEFAULT 4", REPLACE_VIEW, ADD_VERSION),
            createBlock("ALTER TABLE items ADD b int", "UPDATE items SET b = 1, x = 2 WHERE k = 1"),
            createBlock(
                    "ALTER TABLE items DROP x", "ALTER TABLE items ADD x int", "UPDATE items SET x = 2 WHERE k = 1"),
            createBlock("TRUNCATE items", ADD_ITEM, ADD_VERSION),
            createBlock("DROP TABLE obsolete", ADD_VERSION),
            createBlock("DROP TABLE obsolete", ADD_CHECK),
            createBlock("ALTER TABLE items ADD b int", ADD_CHECK),
            createBlock(ADD_VERSION, "DROP TABLE obsolete"),
            createBlock(ADD_ITEM, ADD_CHECK),
            createBlock(
                    ADD_ITEM,
                    "ALTER TABLE items ADD b int DEFAULT 4",
                    "ALTER TABLE items ALTER b SET NOT NULL",
                    REPLACE_VIEW),
            createBlock(ADD_ITEM, ADD_VERSION, "TRUNCATE items", "ALTER TABLE items ADD CHECK (k <> 1)"),
            createBlock(
                    ADD_VERSION,
                    "CREATE TABLE added (k int PRIMARY KEY)",
                    "ALTER TABLE added ADD FOREIGN KEY (k) REFERENCES versions"),
            List.of(ADD_ITEM + ";" + ADD_CHECK),
            List.of(ADD_VERSION + "; CREATE TABLE added (k int PRIMARY KEY REFERENCES versions)"));

    /** What runs beside a migration. */
    enum Interference {
        NONE(Range.singleton(0)),
        UNRELATED_ALTER(Range.singleton(0), "ALTER TABLE unrelated ALTER k SET DEFAULT 1"),
        UNRELATED_TRUNCATE(Range.atLeast(1), "TRUNCATE unrelated"),
        RELATED_DDL(
                Range.atLeast(1),
                "ALTER TABLE versions ALTER x SET DEFAULT 1",
                "ALTER TABLE items ALTER id SET DEFAULT 1",
                "CREATE TABLE IF NOT EXISTS children (k int PRIMARY KEY REFERENCES versions)"),
        VIOLATING_WRITE(Range.atLeast(1), "INSERT INTO items (k, id, amount) VALUES (2, 1, -1) ON CONFLICT DO NOTHING"),
        STATEMENT_TIMEOUT(Range.atLeast(1)),
        WAIT_TIMEOUT(Range.atMost(MIGRATIONS.size()));

        final Range<Integer> expectedFailureCounts;
        final ImmutableList<String> statements;

        Interference(Range<Integer> expectedFailureCounts, String... statements) {
            this.expectedFailureCounts = expectedFailureCounts;
            this.statements = ImmutableList.copyOf(statements);
        }
    }

    private final SimulationLogFilter logFilter = SimulationLogFilter.install();
    private final Simulation simulation = new Simulation(Long.getLong("seeds", 1));
    private final SimulatedCluster cluster =
            new SimulatedCluster(simulation, 3, new ClusterSettings(3, 3, 1, 0, 1, 2, 300));
    private boolean isMigrating;
    private int interferingClientCount;

    @BeforeEach
    void startCluster() {
        cluster.startNodesAndWait();
        cluster.executeSql(0, "CREATE TABLE unrelated (k int PRIMARY KEY)");
    }

    @AfterEach
    void removeLogFilter() {
        logFilter.close();
    }

    @ParameterizedTest
    @EnumSource
    void commitsWholeOrNotAtAll(Interference interference) {
        if (interference == Interference.WAIT_TIMEOUT) {
            simulation.network().setConditions(new NetworkConditions(Duration.ofMillis(8), 0, 0, 0, Duration.ZERO));
        }
        int failureCount = 0;
        for (List<String> migration : MIGRATIONS) {
            List<List<String>> initialState = resetSchema();
            long startNanos = simulation.nowNanos();
            assertThat(runMigration(migration, Interference.NONE, 1).message())
                    .as("%s", migration)
                    .isNull();
            long durationNanos = simulation.nowNanos() - startNanos;
            List<List<String>> migratedState = readState();
            assertThat(migratedState).isNotEqualTo(initialState);
            for (int round = 0; round < ROUND_COUNT; round++) {
                resetSchema();
                Response response = runMigration(migration, interference, durationNanos);
                assertThat(readState())
                        .as("%s gave %s", migration, response)
                        .isEqualTo(response.isSuccess() ? migratedState : initialState);
                assertThat(response.sqlState())
                        .as("%s gave %s", migration, response)
                        .isIn(null, "23514", "40001", "40P01", "55P03", "57014");
                failureCount += response.isSuccess() ? 0 : 1;
            }
        }
        assertThat(failureCount).matches(interference.expectedFailureCounts);
    }

    @Test
    void failedDdlOutsideABlockRollsBackTheWritesBeforeIt() {
        List<List<String>> initialState = resetSchema();

        assertThat(cluster.executeAndWait(0, ADD_ITEM, "ALTER TABLE items ADD CHECK (amount < 2)")
                        .sqlState())
                .isEqualTo("23514");
        assertThat(readState()).isEqualTo(initialState);
    }

    @Test
    void indexHasTheDefaultOfARestoredColumn() {
        resetSchema();
        cluster.executeSql(0, "CREATE INDEX ON items (amount)");
        cluster.executeSql(0, "ALTER TABLE items ADD a int DEFAULT 7");
        cluster.executeSql(
                0,
                "BEGIN",
                "ALTER TABLE items DROP a",
                "ALTER TABLE items ADD b int",
                "SELECT b FROM items",
                "ROLLBACK");

        assertThat(cluster.executeSql(0, "SELECT a FROM items WHERE amount = 1"))
                .containsExactly("7");
    }

    @Test
    void newUniqueIndexCoversTheRowsWrittenBeforeIt() {
        resetSchema();
        cluster.executeSql(0, "BEGIN", ADD_ITEM, "CREATE UNIQUE INDEX ON items (k, amount)", "COMMIT");

        assertThat(cluster.executeAndWait(1, "INSERT INTO items VALUES (1, 3, 2)")
                        .sqlState())
                .isEqualTo("23505");
    }

    /** Sends each element of {@code requests} separately, and returns the first error or the last response. */
    private Response runMigration(List<String> requests, Interference interference, long expectedDurationNanos) {
        SqlClient client = new SqlClient(cluster, simulation.drawElement(cluster.nodeIds()));
        isMigrating = true;
        switch (interference) {
            case NONE -> {}
            case WAIT_TIMEOUT -> execute(client, "SET lockstep.wait_timeout = 0");
            case STATEMENT_TIMEOUT ->
                execute(
                        client,
                        "SET statement_timeout = "
                                + (1 + NANOSECONDS.toMillis(simulation.random().nextLong(expectedDurationNanos))));
            default -> {
                long delayNanos = simulation.random().nextLong(expectedDurationNanos);
                for (int nodeId : cluster.nodeIds()) {
                    interferingClientCount++;
                    simulation.schedule(
                            delayNanos, () -> repeatStatements(new SqlClient(cluster, nodeId), interference));
                }
            }
        }
        Response response = null;
        for (String request : requests) {
            response = execute(client, request);
            if (!response.isSuccess()) {
                assertThat(execute(client, request.equals("COMMIT") ? "SELECT 1" : "ROLLBACK")
                                .message())
                        .isNull();
                break;
            }
        }
        isMigrating = false;
        client.close();
        simulation.runUntil(() -> interferingClientCount == 0, TIMEOUT);
        return response;
    }

    private void repeatStatements(SqlClient client, Interference interference) {
        if (isMigrating) {
            client.execute(
                    List.of(new SqlClient.Statement(simulation.drawElement(interference.statements))),
                    TIMEOUT,
                    _ -> repeatStatements(client, interference));
        } else {
            client.close();
            interferingClientCount--;
        }
    }

    private List<List<String>> resetSchema() {
        SETUP.forEach(sql -> cluster.executeSql(0, sql));
        return readState();
    }

    private List<List<String>> readState() {
        assertThat(cluster.executeWithRetries("SELECT k, id FROM item_ids"))
                .containsExactlyInAnyOrderElementsOf(cluster.executeWithRetries("SELECT k, id FROM items"));
        Response response = cluster.executeAndWait(0, STATE_QUERIES);
        assertThat(response.message()).isNull();
        return response.results();
    }

    private Response execute(SqlClient client, String request) {
        return cluster.executeAndWait(client, TIMEOUT, request.split(";", -1));
    }

    private static List<String> createBlock(String... statements) {
        return ImmutableList.<String>builder()
                .add("BEGIN")
                .add(statements)
                .add("COMMIT")
                .build();
    }
}
