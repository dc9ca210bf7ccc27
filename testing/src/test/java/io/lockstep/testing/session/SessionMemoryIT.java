package io.lockstep.testing.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.io.Closer;
import io.lockstep.testing.process.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** State that a session can make grow is limited or counted, and is released afterwards. */
class SessionMemoryIT {
    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private final SqlSession session = new SqlSession(cluster.connect(0));

    SessionMemoryIT() throws SQLException {}

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.startFullSpeed("--nodes", "1", "--node-memory", "1g");
    }

    @Test
    void longPasswordIsRefused() throws SQLException {
        session.execute("CREATE USER reader PASSWORD '" + "\ufdfa".repeat(1024) + "'");
        session.assertFails("54000", "ALTER USER reader PASSWORD '" + "\ufdfa".repeat(1025) + "'");
    }

    @Test
    void longSettingNameIsRefused() {
        session.assertFails("54000", "SELECT set_config('a.' || repeat('x', 1023), '', false)");
    }

    @Test
    void savepointsCountOnlyTheSettingsThatChanged() throws SQLException {
        String assignment = "SELECT length(set_config('a.b', repeat(md5(random()::text), 256), true));";
        session.execute("BEGIN");
        session.assertFails("53200", ("SAVEPOINT s;" + assignment).repeat(10_000), "sessions");
        session.execute("ROLLBACK", "BEGIN", assignment, "SAVEPOINT s;".repeat(10_000), "COMMIT");
    }

    @Test
    void queuedWriteDoesNotKeepTheNamesOfClosedStatements() throws Exception {
        session.execute("CREATE TABLE events (id int PRIMARY KEY)");
        try (WireClient client = new WireClient(cluster.getUrl(0))) {
            client.addParse("", "INSERT INTO events VALUES (1)");
            client.addBind("", "", false);
            client.addMessage('E', "", 0);
            String name = "s".repeat(4 << 20);
            for (int index = 0; index < 128; index++) {
                client.addParse(name, "SELECT 1");
                client.addMessage('C', "S" + name);
                client.flush();
            }
            client.addMessage('S');
            assertThat(client.readUntilReady()).contains("INSERT 0 1").noneMatch(reply -> reply.startsWith("Error"));
        }
    }

    @Test
    void longResultsAreRefusedWhileSlowReadersFillTheirPool() throws Exception {
        session.execute(
                "CREATE TABLE notes (k int, id int, body text, PRIMARY KEY (k, id))",
                "INSERT INTO notes SELECT 1, i, repeat('x', 200000) FROM generate_series(1, 100) i",
                "CREATE MATERIALIZED VIEW note_view AS TABLE notes");
        String query = "SELECT body FROM note_view WHERE k = 1";
        try (Closer readers = Closer.create()) {
            SQLException refusal = null;
            for (int readerCount = 1; refusal == null && readerCount <= 1200; readerCount++) {
                WireClient reader = readers.register(new WireClient(cluster.getUrl(0)));
                reader.addMessage('Q', query);
                reader.flush();
                refusal = readerCount % 50 == 0
                        ? catchThrowableOfType(SQLException.class, () -> session.execute(query))
                        : null;
            }
            assertThat((Throwable) refusal)
                    .hasMessageContaining("socket_output")
                    .hasFieldOrPropertyWithValue("SQLState", "53200");
            assertThat(session.query("SELECT k FROM note_view WHERE k = 1 LIMIT 1"))
                    .isEqualTo("1");
        }
        for (int attemptCount = 0;
                catchThrowableOfType(SQLException.class, () -> session.execute(query)) != null;
                attemptCount++) {
            assertThat(attemptCount)
                    .as("refusals after the readers have disconnected")
                    .isLessThan(600);
            Thread.sleep(100);
        }
    }
}
