package io.lockstep.testing.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.lockstep.testing.process.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Kinds of wrong results that incremental view engines are prone to. The expected rows are PostgreSQL's. */
class ViewScenariosIT {
    private static final String GROUPED_VIEW = "SELECT pid, count(*), sum(qty) FROM o GROUP BY pid";
    private static final String EXPECT = "EXPECT";

    private static TestCluster cluster;
    private Connection connection;

    private interface Action {
        void run() throws Exception;
    }

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start("--shards", "8", "--projector-partitions", "2", "--view-partitions", "3");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    /** The constant shard key lets one transaction, and so one cut, contain any changes. */
    @BeforeEach
    void createTables() throws SQLException {
        connection = cluster.connect(0);
        execute("DROP TABLE IF EXISTS o, p CASCADE");
        execute("CREATE TABLE p (id bigint, name text, price numeric(12,2), k int DEFAULT 0, PRIMARY KEY (k, id))");
        execute("CREATE TABLE o (id bigint, pid bigint, qty int, k int DEFAULT 0, PRIMARY KEY (k, id))");
    }

    @AfterEach
    void disconnect() throws SQLException {
        connection.close();
    }

    @ParameterizedTest(name = "{0}")
    @CsvFileSource(resources = "/view-scenarios.csv", delimiter = '|')
    void viewIsRightAfterEachChange(String name, String query, String script) throws SQLException {
        createView(query);
        for (String step : splitSteps(script)) {
            runStep(name, step);
        }
    }

    @ParameterizedTest(name = "{0}")
    @CsvFileSource(resources = "/view-scenarios.csv", delimiter = '|')
    void viewIsRightWithAllChangesInOneCut(String name, String query, String script) throws SQLException {
        createView(query);
        List<String> steps = splitSteps(script);
        execute(steps.stream()
                .filter(step -> !step.startsWith(EXPECT))
                .collect(Collectors.joining("; ", "BEGIN; ", "; COMMIT")));
        runStep(name, steps.getLast());
    }

    @Test
    void updateOfTheShardKeyMovesTheViewRow() throws SQLException {
        execute("DROP TABLE o");
        execute("CREATE TABLE o (id bigint PRIMARY KEY, pid bigint, qty int)");
        createView("SELECT id, qty FROM o");
        execute("INSERT INTO o VALUES (1,7,3)");
        execute("UPDATE o SET id = 2 WHERE id = 1");
        assertThat(readView(connection)).isEqualTo("(2,3)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            interval    | '2 days'              | '48 hours'
            jsonb       | '{"deposit": 50.00}'  | '{"deposit": 50}'
            numeric     | 9.50                  | 9.5
            numeric[]   | '{9.50}'              | '{9.5}'
            float8      | '-0'                  | '0'
            float4      | 'NaN'                 | 'nan'
            float8[]    | '{-0}'                | '{0}'
            char(4)     | 'a'                   | 'a  '
            bpchar      | 'a '                  | 'a  '
            bpchar[]    | '{"a "}'              | '{a}'
            timestamptz | '2026-01-01 01:00+01' | '2026-01-01 00:00+00'
            """)
    void implicitIndexFindsEverySpellingOfAValue(String type, String stored, String searched) throws SQLException {
        execute("ALTER TABLE o ADD COLUMN value " + type);
        execute("CREATE MATERIALIZED VIEW by_value AS SELECT value, id FROM o");
        execute("INSERT INTO o (id, value) VALUES (1, " + stored + ")");

        for (String condition : List.of("value = %s", "value IN (%1$s, %1$s)")) {
            try (Statement statement = connection.createStatement();
                    ResultSet rows =
                            statement.executeQuery("SELECT id FROM by_value WHERE " + condition.formatted(searched))) {
                assertThat(rows.next()).as(condition).isTrue();
            }
        }
    }

    @Test
    void truncateReachesBothSidesOfAJoin() throws SQLException {
        createView("SELECT o.id, p.name FROM o LEFT JOIN p ON p.id = o.pid");
        execute("INSERT INTO p VALUES (7,'mug',5); INSERT INTO o VALUES (1,7,1)");
        execute("TRUNCATE p");
        assertThat(readView(connection)).isEqualTo("(1,NULL)");
        execute("TRUNCATE o");
        assertThat(readView(connection)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, 10 / qty AS ratio FROM o",
                "SELECT id, sum(10 / qty) FROM o GROUP BY id",
                "SELECT o.id, p.price::int / qty AS ratio FROM o JOIN p ON p.id = o.pid"
            })
    void expressionErrorFailsReadsUntilItsRowIsCorrected(String query) throws SQLException {
        createView(query);
        execute("INSERT INTO p VALUES (7,'mug',10); INSERT INTO o VALUES (1,7,0)");
        assertThatThrownBy(() -> readView(connection))
                .isInstanceOfSatisfying(
                        SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("22012"));
        execute("UPDATE o SET qty = 5 WHERE k = 0");
        assertThat(readView(connection)).isEqualTo("(1,2)");
    }

    @Test
    void expressionErrorSparesOtherKeysAndRowsThatAJoinDiscards() throws SQLException {
        createView("SELECT o.id, 10 / qty AS ratio FROM o JOIN p ON p.id = o.pid");
        execute("CREATE MATERIALIZED VIEW ratios AS SELECT id, 10 / qty AS ratio FROM o");
        execute("INSERT INTO p VALUES (7,'mug',10); INSERT INTO o VALUES (1,8,0), (2,7,5)");
        assertThat(readView(connection)).isEqualTo("(2,2)");
        assertThat(DatabasePair.queryRows(connection, "SELECT * FROM ratios WHERE id = 2"))
                .containsExactly("(2,2)");
    }

    @Test
    void readersNeverSeePartOfATransaction() throws Exception {
        execute("INSERT INTO p VALUES (7,'mug',5); INSERT INTO o VALUES (1,7,2), (2,8,8)");
        createView(
                "SELECT o.id, o.qty * p.price AS total, t.units FROM o JOIN p ON p.id = o.pid CROSS JOIN (SELECT sum(qty) AS units FROM o) t");
        String transaction = "BEGIN; UPDATE p SET price = %d WHERE k = 0; UPDATE o SET qty = 1 WHERE k = 0 AND id = 1;"
                + " UPDATE o SET qty = %d WHERE k = 0 AND id = 1; UPDATE o SET qty = %d WHERE k = 0 AND id = 2; COMMIT";
        Set<String> results = collectReadsDuring(() -> {
            for (int i = 0; i < 300; i++) {
                execute(i % 2 == 0 ? transaction.formatted(6, 3, 7) : transaction.formatted(5, 2, 8));
            }
        });
        assertThat(results).containsExactlyInAnyOrder("(1,10.00,10)", "(1,18.00,10)");
    }

    @Test
    void buildIncludesATransactionThatCommitsMeanwhile() throws Exception {
        execute("BEGIN; INSERT INTO o VALUES (1,7,2)");
        runDuringBuild(() -> execute("COMMIT"));
        assertThat(readView(connection)).isEqualTo("(7,1,2)");
    }

    @Test
    void buildSurvivesADeleteAndTheCrashOfABuilder() throws Exception {
        execute("INSERT INTO o VALUES (1,7,1), (2,7,4)");
        runDuringBuild(() -> {
            execute("DELETE FROM o WHERE k = 0 AND id = 1");
            cluster.killNode(2);
            cluster.startStoppedNodes();
        });
        assertThat(readView(connection)).isEqualTo("(7,1,4)");
    }

    @Test
    void restartsCauseNoDuplicates() throws Exception {
        createView(GROUPED_VIEW);
        execute("INSERT INTO o VALUES (1,7,2), (2,8,3)");
        connection.close();
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.killNode(nodeId);
        }
        cluster.startStoppedNodes();
        connection = cluster.connect(0);
        execute("DELETE FROM o WHERE k = 0 AND id = 2; UPDATE o SET qty = 5 WHERE k = 0 AND id = 1");
        cluster.killNode(1);
        cluster.startStoppedNodes();
        assertThat(readView(connection)).isEqualTo("(7,1,5)");
    }

    @Test
    void readsDuringRecoveryAreRightOrRefused() throws Exception {
        execute("INSERT INTO p VALUES (7,'mug',5); INSERT INTO o VALUES (1,7,1), (2,7,1), (3,7,1)");
        createView("SELECT count(*) FROM o JOIN p ON p.id = o.pid");
        Set<String> results = collectReadsDuring(() -> {
            cluster.killNode(2);
            cluster.killNode(1);
            cluster.startStoppedNodes();
        });
        assertThat(results).containsExactly("(3)");
    }

    /** Builds the grouped view, slowed down by a large join that yields no rows, and runs {@code action} meanwhile. */
    private void runDuringBuild(Action action) throws Exception {
        cluster.execute("INSERT INTO p SELECT i, 'same', 1, 1 FROM generate_series(1, 4000) i");
        String slowQuery = GROUPED_VIEW
                + " UNION ALL SELECT a.id, b.id, 0 FROM p a JOIN p b ON a.name = b.name AND a.id + b.id < 0";
        try (ExecutorService executor = Executors.newSingleThreadExecutor();
                Connection observer = cluster.connect(0)) {
            Future<?> build = executor.submit(() -> {
                cluster.execute("CREATE MATERIALIZED VIEW v AS " + slowQuery);
                return true;
            });
            while (DatabasePair.queryRows(
                            observer, "SELECT 1 FROM lockstep.view_builds WHERE view_name = 'v' AND state = 'building'")
                    .isEmpty()) {
                assertThat(build.isDone())
                        .as("the build ended before it was observed")
                        .isFalse();
            }
            action.run();
            build.get();
        }
    }

    /** Returns the distinct results that a session on node 1 reads while {@code action} runs. It reconnects on errors. */
    private static Set<String> collectReadsDuring(Action action) throws Exception {
        Set<String> results = new HashSet<>();
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<?> outcome = executor.submit(() -> {
                action.run();
                return true;
            });
            while (!outcome.isDone()) {
                try (Connection reader = cluster.connect(1)) {
                    while (!outcome.isDone()) {
                        results.add(readView(reader));
                    }
                } catch (SQLException e) {
                    assertThat(e.getSQLState()).as("%s", e).matches("08...|55P03|57P0.");
                    Thread.sleep(5);
                }
            }
            outcome.get();
        }
        return results;
    }

    private void runStep(String scenario, String step) throws SQLException {
        if (step.startsWith(EXPECT)) {
            assertThat(readView(connection))
                    .as("%s", scenario)
                    .isEqualTo(step.substring(EXPECT.length()).strip());
        } else {
            execute(step);
        }
    }

    private static List<String> splitSteps(String script) {
        return Splitter.on(';').trimResults().splitToList(script.replace("WHERE", "WHERE k = 0 AND"));
    }

    private void createView(String query) throws SQLException {
        execute("CREATE MATERIALIZED VIEW v AS " + query);
    }

    private void execute(String sql) throws SQLException {
        DatabasePair.executeOn(connection, sql);
    }

    private static String readView(Connection reader) throws SQLException {
        return String.join(" ", DatabasePair.queryRows(reader, "SELECT * FROM v"));
    }
}
