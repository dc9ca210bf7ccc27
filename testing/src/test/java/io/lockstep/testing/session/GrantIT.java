package io.lockstep.testing.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.testing.process.TestPostgres;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Grants on relations, and the defaults of a user's sessions. */
final class GrantIT extends TwoSessionFixture {
    private static final String SCHEMA = """
            CREATE TABLE notes (id int PRIMARY KEY, body text CHECK (body <> ''), secret text);
            CREATE TABLE others (id int PRIMARY KEY);
            CREATE MATERIALIZED VIEW bodies AS SELECT id, body FROM notes;
            CREATE SEQUENCE tickets;
            CREATE USER clerk PASSWORD 'right'""";

    /** Each statement, and its effect if it succeeds, leaves the others their outcome. */
    private static final List<String> STATEMENTS = List.of(
            "SELECT * FROM notes",
            "SELECT count(*) FROM notes",
            "SELECT * FROM notes WHERE id = 1",
            "SELECT * FROM bodies WHERE id = 1",
            "SELECT 1 FROM bodies WHERE EXISTS (SELECT FROM others)",
            "WITH n AS (SELECT id FROM notes) SELECT * FROM n",
            "SELECT 1 FROM notes WHERE id = 1 FOR UPDATE",
            "EXPLAIN SELECT * FROM notes",
            "DECLARE c CURSOR FOR TABLE notes",
            "INSERT INTO notes VALUES (1, 'a')",
            "INSERT INTO notes VALUES (1, 'a') RETURNING secret",
            "INSERT INTO notes VALUES (1, 'a') RETURNING *",
            "INSERT INTO notes SELECT id FROM others",
            "INSERT INTO notes VALUES (1, 'a') ON CONFLICT DO NOTHING",
            "INSERT INTO notes VALUES (1, 'a') ON CONFLICT (id) DO UPDATE SET body = 'b'",
            "UPDATE notes SET body = 'a'",
            "UPDATE notes SET body = secret",
            "UPDATE notes SET body = 'a' WHERE id = 1",
            "UPDATE notes SET body = 'a' WHERE EXISTS (SELECT WHERE secret = 'x')",
            "DELETE FROM notes",
            "DELETE FROM notes WHERE secret = 'x'",
            "DELETE FROM notes USING others",
            "EXPLAIN ANALYZE DELETE FROM notes",
            "SELECT nextval('tickets')",
            "SELECT count(*) FROM pg_class",
            "DROP MATERIALIZED VIEW bodies");

    @Test
    void grantsAllowWhatTheyAllowInPostgres() throws Exception {
        try (TestPostgres postgres = TestPostgres.start();
                SqlSession expectedAdmin = new SqlSession(postgres.connect())) {
            first.execute(SCHEMA.split(";", -1));
            expectedAdmin.execute(SCHEMA);
            try (SqlSession actual = connectAs("clerk");
                    SqlSession expected =
                            new SqlSession(DriverManager.getConnection(postgres.getJdbcUrl() + "&user=clerk"))) {
                for (String change : List.of(
                        "GRANT USAGE ON SCHEMA public TO clerk",
                        "GRANT SELECT ON bodies TO clerk",
                        "GRANT INSERT ON notes TO clerk",
                        "GRANT UPDATE, DELETE ON TABLE notes TO clerk",
                        "GRANT SELECT ON notes, others TO clerk",
                        "REVOKE UPDATE ON notes FROM clerk",
                        "GRANT USAGE ON SEQUENCE tickets TO clerk",
                        "REVOKE ALL ON ALL TABLES IN SCHEMA public FROM clerk",
                        "GRANT ALL PRIVILEGES ON ALL TABLES IN SCHEMA public TO clerk",
                        "REVOKE ALL ON ALL SEQUENCES IN SCHEMA public FROM clerk")) {
                    first.execute(change);
                    expectedAdmin.execute(change);
                    assertThat(listOutcomes(actual)).as(change).isEqualTo(listOutcomes(expected));
                    String privileges =
                            "SELECT has_table_privilege('notes', 'SELECT'), has_table_privilege('notes', 'UPDATE'), has_sequence_privilege('tickets', 'USAGE')";
                    assertThat(actual.query(privileges)).as(change).isEqualTo(expected.query(privileges));
                }
            }
        }
    }

    @Test
    void revokeStopsAPreparedPageRead() throws Exception {
        first.execute("CREATE USER pager PASSWORD 'right'", "GRANT SELECT ON history TO pager");
        try (SqlSession pager = connectAs("pager");
                PreparedStatement page = pager.connection()
                        .prepareStatement("SELECT note FROM history WHERE account = ? ORDER BY id DESC")) {
            page.setLong(1, account);
            for (int count = 0; count < 10; count++) {
                page.execute();
            }
            pager.assertFails("42501", "COPY accounts TO STDOUT", "permission denied for table accounts");
            pager.assertFails("42501", "COPY (SUBSCRIBE accounts) TO STDOUT");
            pager.assertFails("42501", "GRANT SELECT ON accounts TO pager");

            first.execute("REVOKE SELECT ON history FROM pager");

            assertThatThrownBy(page::execute).hasMessageContaining("permission denied for materialized view history");
        }
    }

    @Test
    void revokeEndsARunningFeed() throws Exception {
        first.execute(
                "CREATE TABLE secrets (id int PRIMARY KEY)",
                "CREATE USER subscriber PASSWORD 'right'",
                "GRANT SELECT ON secrets TO subscriber");
        try (SqlSession subscriber = connectAs("subscriber")) {
            CopyOut feed = subscriber
                    .connection()
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (SUBSCRIBE secrets) TO STDOUT (FORMAT csv)");
            feed.readFromCopy();

            first.execute("REVOKE SELECT ON secrets FROM subscriber", "INSERT INTO secrets VALUES (42)");

            assertThatThrownBy(() -> {
                        while (new String(feed.readFromCopy(), UTF_8).endsWith(",0,\n")) {
                            // A progress row reveals nothing.
                        }
                    })
                    .hasMessageContaining("permission denied for table secrets");
        }
    }

    @Test
    void writerDoesNotSeeTheRowInAnError() throws Exception {
        first.execute(
                "CREATE TABLE cards (id serial PRIMARY KEY, amount int CHECK (amount > 0), pin text DEFAULT 'hunter2')",
                "CREATE USER teller PASSWORD 'right'",
                "GRANT INSERT ON cards TO teller");
        try (SqlSession teller = connectAs("teller")) {
            teller.execute("INSERT INTO cards (amount) VALUES (1)");
            assertThatThrownBy(() -> teller.execute("INSERT INTO cards (amount) VALUES (0)"))
                    .hasMessageContaining("check constraint")
                    .hasMessageNotContaining("hunter2");
            first.execute("GRANT SELECT ON cards TO teller");
            teller.assertFails("23514", "INSERT INTO cards (amount) VALUES (0)", "hunter2");
        }
    }

    @Test
    void grantFollowsItsTransactionAndItsRelation() throws Exception {
        first.execute(
                "CREATE USER visitor PASSWORD 'right'", "BEGIN", "GRANT SELECT ON accounts TO visitor", "ROLLBACK");
        first.execute(
                "BEGIN",
                "CREATE TABLE rooms (id int PRIMARY KEY)",
                "GRANT SELECT ON rooms TO visitor",
                "ALTER TABLE rooms RENAME TO halls",
                "COMMIT");
        try (SqlSession visitor = connectAs("visitor")) {
            visitor.assertFails("42501", "TABLE accounts");
            visitor.execute("TABLE halls");
            first.execute("DROP TABLE halls", "CREATE TABLE halls (id int PRIMARY KEY)");
            visitor.assertFails("42501", "TABLE halls");

            first.execute("GRANT READ TO visitor");
            first.assertFails("0LP01", "REVOKE SELECT ON halls FROM visitor", "whole database");
            visitor.execute("TABLE halls");
            first.execute("REVOKE READ FROM visitor");
            visitor.assertFails("42501", "TABLE halls");
        }
    }

    @Test
    void userSeesAndSignalsOnlyItsOwnStatements() throws Exception {
        first.execute("CREATE USER intern PASSWORD 'right'");
        String adminId = first.query("SELECT pg_backend_pid()");
        try (SqlSession intern = connectAs("intern");
                SqlSession other = connectAs("intern")) {
            String otherId = other.query("SELECT pg_backend_pid()");
            String activity = "SELECT query, client_addr FROM pg_stat_activity WHERE pid = ";

            assertThat(intern.query(activity + adminId)).isEqualTo("<insufficient privilege>,null");
            assertThat(intern.query(activity + otherId)).isEqualTo("SELECT pg_backend_pid(),127.0.0.1");
            assertThat(intern.query("SELECT query FROM pg_stat_statements")).doesNotContain("accounts");
            intern.assertFails("42501", "SELECT pg_terminate_backend(" + adminId + ")");
            intern.assertFails("42501", "SELECT pg_stat_statements_reset()");
            assertThat(intern.query("SELECT pg_terminate_backend(" + otherId + ")"))
                    .isEqualTo("t");
            other.assertFails("57P01", "SELECT pg_sleep(60)");
        }
    }

    @Test
    @Timeout(120)
    void hidesErrorsThatCanQuoteARow() throws Exception {
        String readError = "SELECT max(read_error) FROM lockstep.view_builds WHERE view_name = 'quotients'";
        first.execute(
                "CREATE USER observer PASSWORD 'right'",
                "CREATE TABLE divisors (n int PRIMARY KEY)",
                "CREATE MATERIALIZED VIEW quotients AS SELECT n FROM divisors WHERE 10 / n > 0",
                "INSERT INTO divisors VALUES (0)");
        try (SqlSession observer = connectAs("observer")) {
            while (!first.query(readError).startsWith("an expression")) {
                Thread.sleep(20);
            }
            assertThat(observer.query(readError)).isEqualTo("<insufficient privilege>");
            first.execute("GRANT READ TO observer");
            assertThat(observer.query(readError)).isEqualTo("an expression fails for some rows");
        } finally {
            first.execute("DROP TABLE divisors CASCADE");
        }
    }

    @Test
    void newSessionsGetTheDefaultsOfTheirUser() throws Exception {
        first.execute(
                "CREATE USER reporter PASSWORD 'right'",
                "ALTER USER reporter SET statement_timeout = '300ms'",
                "ALTER ROLE reporter SET lock_timeout TO 7000");
        first.assertFails("22023", "ALTER USER reporter SET lock_timeout = 'soon'");
        first.assertFails("42704", "ALTER USER reporter SET unknown_parameter = 1");
        try (SqlSession reporter = connectAs("reporter")) {
            reporter.assertFails("57014", "SELECT pg_sleep(60)");
            reporter.execute("SET statement_timeout = 0", "SET lock_timeout = 0", "RESET lock_timeout");
            assertThat(reporter.query("SHOW lock_timeout")).isEqualTo("7s");
        }
        first.execute("ALTER USER reporter RESET statement_timeout");
        assertThat(first.query("SELECT rolconfig FROM pg_roles WHERE rolname = 'reporter'"))
                .isEqualTo("{lock_timeout=7000}");
        first.execute("ALTER USER reporter RESET ALL");
        try (SqlSession reporter = connectAs("reporter")) {
            assertThat(reporter.query("SHOW lock_timeout")).isEqualTo("0");
        }
    }

    private static Map<String, String> listOutcomes(SqlSession session) throws SQLException {
        Map<String, String> outcomes = new LinkedHashMap<>();
        for (String sql : STATEMENTS) {
            try {
                session.execute("BEGIN", sql);
                outcomes.put(sql, "allowed");
            } catch (SQLException e) {
                outcomes.put(sql, e.getSQLState());
            }
            session.execute("ROLLBACK");
        }
        return outcomes;
    }

    private SqlSession connectAs(String user) throws SQLException {
        return new SqlSession(DriverManager.getConnection(cluster.getJdbcUrl(1) + "&user=" + user + "&password=right"));
    }
}
