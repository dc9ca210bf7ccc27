package io.lockstep.testing.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.lockstep.testing.process.TestCluster;
import io.lockstep.testing.process.TestPostgres;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;

/** Runs statements on Lockstep and on PostgreSQL, where materialized views are plain views, and compares the results. */
final class DatabasePair implements AutoCloseable {
    private static final int MAX_PRINTED_LENGTH = 1000;

    private final Connection postgres;
    private final TestCluster cluster;
    private final List<String> history = new ArrayList<>();
    private Connection lockstep;

    DatabasePair(TestCluster cluster, TestPostgres server, int nodeId) throws SQLException {
        this.cluster = cluster;
        postgres = server.connect();
        lockstep = connect(nodeId, "");
        executeOn(postgres, "SET jit = off");
    }

    /** Runs a statement that must succeed on both. */
    void execute(String sql) throws SQLException {
        executeOn(postgres, sql.replace("MATERIALIZED VIEW", "VIEW").replace("WITH (join_strategy = 'flat')", ""));
        executeOnLockstep(sql);
    }

    void executeOnLockstep(String sql) throws SQLException {
        history.add(sql);
        executeOn(lockstep, sql);
    }

    /** Runs a transaction, which must change the same numbers of rows on both or fail with the same SQLSTATE. Returns whether it committed a change. */
    boolean executeTransaction(List<String> statements) throws SQLException {
        history.add("BEGIN; " + String.join("; ", statements) + "; COMMIT");
        List<String> expected = tryTransaction(postgres, statements);
        assertThat(tryTransaction(lockstep, statements)).as("%s", statements).isEqualTo(expected);
        return !expected.getLast().startsWith("SQLSTATE") && !expected.stream().allMatch("0 rows"::equals);
    }

    /** Compares the rows, in order only if {@code query} has an ORDER BY, and returns their count. */
    int assertSameRows(String query) throws SQLException {
        List<String> expected = queryRows(postgres, query);
        assertThat(queryRows(lockstep, query)).as("%s", query).isEqualTo(expected);
        return expected.size();
    }

    /** Continues the session on another node, even if its connection has been lost. */
    void moveSessionTo(int nodeId) throws SQLException {
        String token = lockstep.unwrap(org.postgresql.PGConnection.class).getParameterStatus("lockstep.token");
        lockstep.close();
        lockstep = connect(nodeId, Objects.requireNonNullElse(token, ""));
    }

    /** Returns a script that repeats what Lockstep has executed. */
    String getHistory() {
        return String.join(";\n", history) + ";\n";
    }

    @Override
    public void close() throws SQLException {
        lockstep.close();
        postgres.close();
    }

    static void executeOn(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** Returns rows such as {@code (1,NULL)}, sorted as text unless {@code query} has an ORDER BY. */
    static List<String> queryRows(Connection connection, String query) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(query)) {
            while (result.next()) {
                StringJoiner row = new StringJoiner(",", "(", ")");
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    row.add(abbreviateValue(Objects.requireNonNullElse(result.getString(column), "NULL")));
                }
                rows.add(row.toString());
            }
        } catch (SQLException e) {
            throw new SQLException(query + ": " + e.getMessage(), e.getSQLState(), e);
        }
        return query.contains("ORDER BY") ? rows : rows.stream().sorted().toList();
    }

    private static String abbreviateValue(String value) {
        return value.length() <= MAX_PRINTED_LENGTH
                ? value
                : "<%d characters, SHA-256 %s>"
                        .formatted(value.length(), Hashing.sha256().hashString(value, UTF_8));
    }

    private Connection connect(int nodeId, String token) throws SQLException {
        Connection connection = cluster.connect(nodeId);
        executeOn(connection, "SET lockstep.wait_timeout = '60s'");
        executeOn(connection, "SET lockstep.session = '" + token + "'");
        return connection;
    }

    private static List<String> tryTransaction(Connection connection, List<String> statements) throws SQLException {
        List<String> outcomes = new ArrayList<>();
        connection.setAutoCommit(false);
        try (Statement statement = connection.createStatement()) {
            for (String sql : statements) {
                outcomes.add(statement.executeUpdate(sql) + " rows");
            }
            connection.commit();
        } catch (SQLException e) {
            outcomes.add("SQLSTATE " + e.getSQLState());
            connection.rollback();
        }
        connection.setAutoCommit(true);
        return outcomes;
    }
}
