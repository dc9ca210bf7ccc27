package io.lockstep.testing.semantics;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.testing.process.TestCluster;
import io.lockstep.testing.process.TestPostgres;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Compares ad hoc queries on a real cluster, which the batch executor runs, with a real PostgreSQL. */
class QuerySemanticsIT {
    private static final String SETUP = """
            SET lockstep.atomicity = 'per_key'
            CREATE TABLE owners (id integer PRIMARY KEY)
            CREATE TABLE items (id bigint PRIMARY KEY, owner_id bigint, quantity integer, price numeric(8, 2))
            INSERT INTO owners SELECT n FROM generate_series(1, 40) n
            INSERT INTO items SELECT n, nullif(n * 7 % 53, 5), nullif(n * n % 23, 4), n / 7.0 FROM generate_series(1, 2000) n
            ALTER TABLE items ADD COLUMN label text DEFAULT 'none'
            UPDATE items SET label = nullif('label ' || id % 5, 'label 3') WHERE id % 3 = 0
            CREATE TABLE events (day integer, n bigint, note text, PRIMARY KEY (day, n))
            INSERT INTO events SELECT n % 3, n, md5(n::text) FROM generate_series(1, 30000) n
            CREATE MATERIALIZED VIEW event_notes AS SELECT n, note FROM events
            CREATE MATERIALIZED VIEW owned_items AS SELECT i.* FROM items i LEFT JOIN owners o ON o.id = i.owner_id
            CREATE INDEX ON owned_items (owner_id, id)
            """;

    @Test
    void runsQueriesLikePostgres() throws Exception {
        List<String> statements = new ArrayList<>(StatementTemplates.readStatements("queries.txt"));
        List<String> differences = new ArrayList<>();
        int resultCount = 0;
        try (TestPostgres postgres = TestPostgres.start();
                TestCluster cluster = TestCluster.start();
                Connection reference = postgres.connect();
                Connection lockstep = cluster.connect(0)) {
            for (String sql : SETUP.lines().toList()) {
                assertThat(executeStatement(reference, sql)).as(sql).isEmpty();
                assertThat(executeStatement(lockstep, sql)).as(sql).isEmpty();
            }
            for (String sql : statements) {
                List<String> expected = executeStatement(reference, sql);
                List<String> actual = executeStatement(lockstep, sql);
                resultCount += expected.size() > 1 ? 1 : 0;
                if (!actual.equals(expected)) {
                    differences.add("%n%s: expected %.200s, actual %.200s".formatted(sql, expected, actual));
                }
            }
        }
        assertThat(resultCount).as("queries that gave a result, not a SQLSTATE").isGreaterThan(statements.size() / 3);
        assertThat(differences)
                .as("differences in %d queries", statements.size())
                .isEmpty();
    }

    /** Returns the column types and then the fields of all rows, or else the SQLSTATE. */
    private static List<String> executeStatement(Connection connection, String sql) {
        try (Statement statement = connection.createStatement()) {
            return statement.execute(sql) ? readFields(statement.getResultSet()) : List.of();
        } catch (SQLException e) {
            return List.of(e.getSQLState());
        }
    }

    private static List<String> readFields(ResultSet rows) throws SQLException {
        List<String> fields = new ArrayList<>();
        int columnCount = rows.getMetaData().getColumnCount();
        for (int column = 1; column <= columnCount; column++) {
            fields.add(rows.getMetaData().getColumnTypeName(column));
        }
        while (rows.next()) {
            for (int column = 1; column <= columnCount; column++) {
                fields.add(rows.getString(column));
            }
        }
        return fields;
    }
}
