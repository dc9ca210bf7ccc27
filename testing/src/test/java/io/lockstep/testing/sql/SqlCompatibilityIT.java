package io.lockstep.testing.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.sql.parser.SqlText;
import io.lockstep.testing.process.TestCluster;
import io.lockstep.testing.process.TestPostgres;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs scripts on Lockstep and PostgreSQL, and compares each statement's columns, rows, row count or SQLSTATE. */
final class SqlCompatibilityIT {
    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static TestPostgres postgres;

    @BeforeAll
    static void startServers() throws IOException {
        cluster = TestCluster.start("--shards", "8");
        postgres = TestPostgres.start();
    }

    @ParameterizedTest
    @CsvSource({
        "queries, simple",
        "queries, extended",
        "writes, simple",
        "writes, extended",
        "key-ranges, simple",
        "key-ranges, extended",
        "repeated-operands, simple",
        "repeated-operands, extended",
        "volatile-calls, simple",
        "volatile-calls, extended",
        "clause-semantics, simple",
        "schema-changes, extended",
        "late-keys, simple",
        "unique-keys, simple",
        "unique-keys, extended",
        "client-statements, simple",
        "enums, simple",
        "enums, extended",
        "schemas, simple",
        "plain-views, simple",
        "plain-views, extended",
        "recursion-and-json, simple",
        "edge-cases, simple"
    })
    void matchesPostgres(String scriptName, String queryMode) throws Exception {
        String script =
                com.google.common.io.Resources.toString(getClass().getResource("/sql/" + scriptName + ".sql"), UTF_8);
        assertSameOutcomes(script, queryMode);
    }

    @Test
    void randomQueriesMatchPostgres() throws Exception {
        String script = RandomQueries.generateScript(Integer.getInteger("lockstep.random.queries", 500));
        assertSameOutcomes(script, "simple");
        try (TestCluster tuned = TestCluster.start("--shards", "4", "--tuning-seed", "1")) {
            assertSameOutcomes(tuned, script, "simple");
        }
    }

    /** The width of the row determines which operator's charge exceeds the work budget. */
    @Test
    void unnestKeepsRowsOfEveryWidth() throws SQLException {
        StringBuilder script = new StringBuilder("""
                CREATE TABLE widths (id int PRIMARY KEY, body text);
                INSERT INTO widths SELECT n, repeat('a', n * 1500) FROM generate_series(1, 100) n;
                """);
        for (int id = 1; id <= 100; id++) {
            script.append("SELECT body, n FROM widths, unnest(ARRAY[1, 2]) n WHERE id = %d;".formatted(id));
        }
        assertSameOutcomes(script + "DROP TABLE widths", "simple");
    }

    private static void assertSameOutcomes(String script, String queryMode) throws SQLException {
        assertSameOutcomes(cluster, script, queryMode);
    }

    private static void assertSameOutcomes(TestCluster nodes, String script, String queryMode) throws SQLException {
        String option = "&preferQueryMode=" + queryMode;
        SoftAssertions assertions = new SoftAssertions();
        List<String> outcomes = new ArrayList<>();
        try (Connection actual = DriverManager.getConnection(nodes.getJdbcUrl(1) + option);
                Connection expected = DriverManager.getConnection(postgres.getJdbcUrl() + option)) {
            assertThat(describeOutcome(actual, "SET lockstep.atomicity = 'per_key'"))
                    .isEqualTo("0 rows");
            for (String sql : SqlText.split(script)) {
                outcomes.add(describeOutcome(actual, sql));
                assertions
                        .assertThat(outcomes.getLast())
                        .as("%s", sql.strip())
                        .isEqualTo(describeOutcome(expected, sql));
            }
        }
        assertions.assertAll();
        assertThat(outcomes.stream()
                        .filter(outcome -> !outcome.startsWith("SQLSTATE"))
                        .count())
                .as("successful statements")
                .isGreaterThan(outcomes.size() / 3);
    }

    private static String describeOutcome(Connection connection, String sql) {
        try (Statement statement = connection.createStatement()) {
            if (statement.execute(sql)) {
                ResultSet rows = statement.getResultSet();
                return ResultText.formatColumns(rows.getMetaData()) + ResultText.formatRows(rows);
            }
            // Only PostgreSQL reports the row count of a new view.
            return sql.contains("CREATE MATERIALIZED VIEW") ? "created" : statement.getUpdateCount() + " rows";
        } catch (SQLException e) {
            return "SQLSTATE " + e.getSQLState();
        }
    }
}
