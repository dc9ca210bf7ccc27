package io.lockstep.testing.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import org.postgresql.copy.PGCopyInputStream;

class StatementIT extends TwoSessionFixture {
    @Test
    void copyRoundTripsInEveryFormat() throws Exception {
        first.execute(
                "SET lockstep.atomicity = 'per_key'",
                "CREATE TABLE originals (id int PRIMARY KEY, note text)",
                "INSERT INTO originals SELECT n, CASE WHEN n % 7 > 0 THEN E'a,\"\\t\\n' || n END FROM generate_series(1, 30000) n");
        for (String format : List.of("text", "csv", "binary")) {
            first.execute("CREATE TABLE copies (id int PRIMARY KEY, note text)");
            byte[] data = first.copyOut("COPY originals TO STDOUT (FORMAT " + format + ")");

            assertThat(first.copyIn("COPY copies FROM STDIN (FORMAT " + format + ")", data))
                    .isEqualTo(30_000);

            assertThat(
                            first.query(
                                    "SELECT count(*) FROM copies c JOIN originals o USING (id) WHERE c.note IS NOT DISTINCT FROM o.note"))
                    .isEqualTo("30000");
            first.execute("DROP TABLE copies");
        }
    }

    @Test
    void failedCopyReportsExactlyTheCommittedRows() throws Exception {
        first.execute("CREATE TABLE numbers (id int PRIMARY KEY)");
        byte[] data = IntStream.range(0, 200_000)
                .mapToObj(Integer::toString)
                .collect(Collectors.joining("\n", "", "\nx\n"))
                .getBytes(UTF_8);
        assertThatThrownBy(() -> first.copyIn("COPY numbers FROM STDIN", data)).hasMessageContaining("line 200001");
        assertThat(first.query("SELECT count(*) FROM numbers")).isEqualTo("0");

        first.execute("SET lockstep.atomicity = 'per_key'");
        assertThatThrownBy(() -> first.copyIn("COPY numbers FROM STDIN", data))
                .hasMessageContaining("line 200001")
                .hasMessageContaining("already committed: " + first.query("SELECT count(*) FROM numbers") + " rows");
    }

    @Test
    void viewReadsPageInBothDirectionsAndThroughCursors() throws Exception {
        first.execute(bind("INSERT INTO entries SELECT @, n, repeat('x', 100) FROM generate_series(1, 20000) n"));
        assertThat(first.query(
                        bind("SELECT id FROM history WHERE account = @ AND id < 10 ORDER BY id DESC LIMIT 2 OFFSET 1")))
                .isEqualTo("8;7");
        assertThat(first.query(bind("SELECT id + 1 FROM history WHERE account = @ AND id % 5 = 0 ORDER BY id LIMIT 2")))
                .isEqualTo("6;11");
        String allRows = first.query(bind("SELECT id, note FROM history WHERE account = @ ORDER BY id"));
        assertThat(allRows).isEqualTo(first.query(bind("SELECT id, note FROM entries WHERE account = @ ORDER BY id")));

        first.connection().setAutoCommit(false);
        try (Statement statement = first.connection().createStatement()) {
            statement.setFetchSize(700);
            assertThat(SqlSession.format(
                            statement.executeQuery(bind("SELECT id, note FROM history WHERE account = @ ORDER BY id"))))
                    .isEqualTo(allRows);
        }
        first.execute(
                bind("DECLARE newest CURSOR FOR SELECT id FROM history WHERE account = @ ORDER BY id DESC"),
                "MOVE 19997 IN newest");
        assertThat(first.query("FETCH 2 FROM newest")).isEqualTo("3;2");
        assertThat(first.query("FETCH ALL FROM newest")).isEqualTo("1");
    }

    @Test
    void preparedStatementsSurviveSchemaChanges() throws Exception {
        first.execute("PREPARE get_balance AS SELECT balance FROM balances WHERE id = $1");
        try (PreparedStatement update =
                first.connection().prepareStatement(bind("UPDATE accounts SET balance = ? WHERE id = @"))) {
            for (int i = 0; i < 10; i++) {
                second.execute(
                        i % 2 == 0
                                ? "REFRESH MATERIALIZED VIEW balances"
                                : "ALTER TABLE accounts ADD COLUMN extra" + i + " int");
                update.setInt(1, i);
                assertThat(update.executeUpdate()).isEqualTo(1);
                assertThat(first.query(bind("EXECUTE get_balance(@)"))).isEqualTo(Integer.toString(i));
            }
        }
        first.execute("DISCARD ALL");
        first.assertFails("26000", "EXECUTE get_balance(1)");
    }

    @Test
    void identityValuesAreUniqueAcrossNodesAndFollowSetval() throws Exception {
        first.execute("CREATE TABLE tickets (id bigint GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY, n int)");
        assertThat(first.query("INSERT INTO tickets (n) VALUES (0) RETURNING id"))
                .isEqualTo("1")
                .isEqualTo(first.query("SELECT lastval()"));
        for (SqlSession session : List.of(first, second)) {
            session.execute(
                    "SET lockstep.atomicity = 'per_key'", "INSERT INTO tickets (n) SELECT generate_series(1, 5000)");
        }
        assertThat(second.query("SELECT count(DISTINCT id) FROM tickets")).isEqualTo("10001");

        first.execute("SELECT setval('tickets_id_seq', 1000000)");

        assertThat(second.query("SELECT nextval('tickets_id_seq') FROM generate_series(1, 2)"))
                .isEqualTo("1000001;1000002");
    }

    @Test
    void cancelRequestInterruptsOnlyTheRunningStatement() throws Exception {
        try (Statement statement = first.connection().createStatement()) {
            statement.setQueryTimeout(1);
            assertThatThrownBy(() -> statement.execute("SELECT pg_sleep(600)")).hasMessageContaining("user request");
        }
        assertThat(first.query("SELECT 1 FROM pg_sleep(0.01)")).isEqualTo("1");
    }

    @Test
    void clientThatStopsReadingDoesNotBlockOthers() throws Exception {
        try (WireClient stalled = new WireClient(cluster.getUrl(0))) {
            stalled.addMessage(
                    'Q', "SELECT repeat('x', 1000) FROM generate_series(1, 100000) a, generate_series(1, 100000) b");
            stalled.flush();
            for (int i = 1; i <= 300; i++) {
                assertThat(first.query(
                                bind("UPDATE accounts SET balance = balance + 1 WHERE id = @ RETURNING balance")))
                        .isEqualTo(Integer.toString(100 + i));
            }
        }
    }

    @Test
    void privilegesApplyToOpenSessions() throws Exception {
        first.execute("CREATE USER ann PASSWORD 'right'", "GRANT read TO ann");
        assertThatThrownBy(() -> connectAs("ann", "wrong")).hasMessageContaining("password authentication failed");
        assertThatThrownBy(() -> connectAs("bob", "right")).hasMessageContaining("password authentication failed");
        try (SqlSession ann = connectAs("ann", "right")) {
            assertThat(ann.query(bind("SELECT current_user, balance FROM accounts WHERE id = @")))
                    .isEqualTo("ann,100");
            ann.assertFails("42501", bind("DELETE FROM accounts WHERE id = @"));
            ann.assertFails("42501", "GRANT admin TO ann");
            ann.assertFails("42501", "ALTER USER lockstep PASSWORD 'mine'");

            first.execute("GRANT write TO ann");
            ann.execute(bind("DELETE FROM accounts WHERE id = @"));
            ann.assertFails("42501", "DROP MATERIALIZED VIEW balances");

            first.execute("GRANT admin TO ann");
            ann.assertFails("55006", "DROP USER ann");
        }
    }

    @Test
    void repeatableReadOfAReadOnlyUserBlocksNoWriter() throws Exception {
        first.execute("CREATE USER analyst PASSWORD 'right'", "GRANT read TO analyst", "SET lock_timeout = '20s'");
        String query = bind("SELECT balance FROM accounts WHERE id = @");
        try (SqlSession analyst = connectAs("analyst", "right")) {
            analyst.execute("BEGIN ISOLATION LEVEL REPEATABLE READ", query);

            first.execute(bind("UPDATE accounts SET balance = 5 WHERE id = @"));

            assertThat(analyst.query(query)).isEqualTo("100");
        }
    }

    @Test
    void demotedAdministratorCannotCommitSchemaChanges() throws Exception {
        first.execute(
                "CREATE USER contractor PASSWORD 'right'",
                "CREATE TABLE contracts (id int PRIMARY KEY)",
                "INSERT INTO contracts VALUES (1)");
        for (String ddl :
                List.of("DROP TABLE contracts; GRANT admin TO contractor", "TRUNCATE contracts; TABLE contracts")) {
            first.execute("GRANT admin TO contractor");
            try (SqlSession contractor = connectAs("contractor", "right")) {
                contractor.execute("BEGIN", ddl);
                first.execute("GRANT read TO contractor");

                contractor.assertFails("42501", "COMMIT");
                assertThat(contractor.query("SHOW is_superuser")).isEqualTo("off");
                assertThat(contractor.query("SELECT id FROM contracts WHERE id = 1"))
                        .isEqualTo("1");
            }
        }
    }

    @Test
    void droppingAUserEndsItsFeedsAndReleasesItsLocks() throws Exception {
        first.execute("CREATE USER leaver PASSWORD 'right'", "GRANT write TO leaver");
        try (SqlSession subscriber = connectAs("leaver", "right");
                SqlSession lockOwner = connectAs("leaver", "right")) {
            lockOwner.execute("SELECT pg_advisory_lock(42)", "BEGIN", bind("DELETE FROM accounts WHERE id = @"));
            CopyOut feed = subscriber
                    .connection()
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (SUBSCRIBE accounts) TO STDOUT");
            assertThat(feed.readFromCopy()).isNotNull();

            first.execute("DROP USER leaver");
            assertThatThrownBy(() -> new PGCopyInputStream(feed).readAllBytes()).hasCauseInstanceOf(SQLException.class);
            first.execute("SELECT pg_advisory_lock(42)");
            assertThat(first.query(bind("SELECT balance FROM accounts WHERE id = @ FOR UPDATE")))
                    .isEqualTo("100");
            assertThat(lockOwner.connection().isValid(0)).isFalse();
        }
    }

    @Test
    void passwordHashNeverBecomesThePassword() {
        first.assertFails("0A000", "CREATE USER migrated PASSWORD 'md5" + "0a".repeat(16) + "'", "password hash");
        first.assertFails("0A000", "ALTER USER lockstep PASSWORD 'SCRAM-SHA-256$4096:truncated'", "password hash");
    }

    @Test
    void explainNamesTheKindOfRead() throws Exception {
        assertThat(first.query("EXPLAIN SELECT * FROM accounts WHERE id = 1")).contains("linearizable");
        assertThat(first.query("EXPLAIN SELECT * FROM accounts")).contains("scan at one cut");
        assertThat(first.query("EXPLAIN SELECT * FROM history WHERE account = 1"))
                .contains("history_by_account", "(from entries): account, id, note", "Lookup columns");
    }

    private SqlSession connectAs(String user, String password) throws SQLException {
        return new SqlSession(DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + cluster.getSqlPort(2) + "/lockstep", user, password));
    }
}
