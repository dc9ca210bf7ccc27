package io.lockstep.testing.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.base.Stopwatch;
import io.lockstep.testing.process.TestCluster;
import io.lockstep.testing.session.SqlSession;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Thousands of idle cursors, each at a cut of its own, do not stall the views. */
class IdleCursorsIT {
    private static final int VIEW_COUNT = 200;
    private static final int SESSION_COUNT = 24;
    private static final int CURSORS_PER_SESSION = 250;
    private static final Duration SET_UP_TIMEOUT = Duration.ofSeconds(80);

    private final List<SqlSession> readers = new ArrayList<>();

    @AfterEach
    void closeReaders() throws SQLException {
        for (SqlSession reader : readers) {
            reader.close();
        }
    }

    @Test
    void sessionReadsItsWriteBesideIdleCursors() throws Exception {
        try (TestCluster cluster = TestCluster.startFullSpeed("--nodes", "1");
                SqlSession writer = new SqlSession(cluster.connect(0))) {
            writer.execute(
                    "CREATE TABLE events (id serial PRIMARY KEY)", "CREATE TABLE notes (id int PRIMARY KEY)", "BEGIN");
            for (int i = 0; i < VIEW_COUNT; i++) {
                writer.execute("CREATE MATERIALIZED VIEW notes_" + i + " AS SELECT id FROM notes");
            }
            writer.execute("COMMIT");
            for (int i = 0; i < SESSION_COUNT; i++) {
                readers.add(new SqlSession(cluster.connect(0)));
            }
            SQLException failure = catchThrowableOfType(SQLException.class, () -> {
                openCursors(writer);
                for (int id = 0; id < 6; id++) {
                    writer.execute("SELECT pg_sleep(3)", "INSERT INTO notes VALUES (" + id + ")");
                    assertThat(writer.query("SELECT max(id) FROM notes_1")).isEqualTo(Integer.toString(id));
                }
            });

            assertThat((Throwable) failure).isNull();
        }
    }

    private void openCursors(SqlSession writer) throws SQLException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        for (int i = 0;
                i < SESSION_COUNT * CURSORS_PER_SESSION && stopwatch.elapsed().compareTo(SET_UP_TIMEOUT) < 0;
                i++) {
            writer.execute("INSERT INTO events DEFAULT VALUES");
            SqlSession reader = readers.get(i % SESSION_COUNT);
            reader.mergeToken(writer);
            reader.execute((i < SESSION_COUNT ? "BEGIN; " : "") + "DECLARE cursor_" + i + " CURSOR FOR TABLE notes_0");
        }
    }
}
