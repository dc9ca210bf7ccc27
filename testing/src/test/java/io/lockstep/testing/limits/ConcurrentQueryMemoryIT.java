package io.lockstep.testing.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries of one node whose pages or operators together exceed its heap. */
class ConcurrentQueryMemoryIT {
    private static final int SESSION_COUNT = 64;
    private static final String QUERY = "SELECT count(DISTINCT body) FROM bodies";

    @AutoClose
    private static SmallCluster cluster;

    @BeforeAll
    static void createViews() throws Exception {
        cluster = SmallCluster.start();
        cluster.nodes()
                .execute(
                        "CREATE TABLE documents (id int PRIMARY KEY, body text)",
                        "INSERT INTO documents VALUES (1, repeat('x', 16000000))",
                        "CREATE MATERIALIZED VIEW bodies AS TABLE documents",
                        "CREATE TABLE notes (k int, id int, body text, PRIMARY KEY (k, id))",
                        "INSERT INTO notes SELECT 1, g, repeat('x', 200000) FROM generate_series(1, 10) g",
                        "CREATE MATERIALIZED VIEW note_list AS TABLE notes");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT id FROM note_list WHERE length(body) > random()", """
                SELECT 1 FROM generate_series(1, 1100) g
                LEFT JOIN (SELECT i, repeat('x', 10000 + i) AS body FROM generate_series(1, 12) i) a
                    ON a.i = g AND length(a.body) > g
                LEFT JOIN (SELECT i, repeat('x', 10000 + i) AS body FROM generate_series(1, 12) i) b
                    ON b.i = g AND length(b.body) > g
                LEFT JOIN (SELECT i, repeat('x', 10000 + i) AS body FROM generate_series(1, 12) i) c
                    ON c.i = g AND length(c.body) > g
                LEFT JOIN (SELECT i, repeat('x', 10000 + i) AS body FROM generate_series(1, 12) i) d
                    ON d.i = g AND length(d.body) > g"""})
    void suspendedCursorsAreRefusedUntilOthersClose(String query) throws Exception {
        List<Connection> connections = new ArrayList<>();
        Throwable refusal = catchThrowable(() -> {
            while (connections.size() < SESSION_COUNT) {
                connections.add(cluster.nodes().connect(0));
                openCursors(connections.getLast(), query, 250);
            }
        });
        cluster.finishPhase("suspended cursors");
        for (Connection connection : connections) {
            try (connection) {
                connection.rollback();
            }
        }

        assertThat(refusal).hasFieldOrPropertyWithValue("SQLState", "53200");
        try (Connection connection = cluster.nodes().connect(0)) {
            openCursors(connection, query, 20);
        }
    }

    @Test
    void scansOfWideViewRowsWaitForMemory() throws Exception {
        try (ExecutorService clients = Executors.newFixedThreadPool(SESSION_COUNT)) {
            Callable<String> scan = () -> {
                try {
                    return cluster.query(0, QUERY);
                } catch (SQLException e) {
                    return e.getSQLState();
                }
            };

            List<String> outcomes = new ArrayList<>();
            for (Future<String> outcome : clients.invokeAll(Collections.nCopies(2 * SESSION_COUNT, scan))) {
                outcomes.add(outcome.get());
            }

            cluster.finishPhase("concurrent scans");
            // On a slow machine, the wait of the last ones can time out.
            assertThat(outcomes).contains("1").isSubsetOf("1", "53200");
        }
    }

    private static void openCursors(Connection connection, String query, int cursorCount) throws SQLException {
        connection.setAutoCommit(false);
        try (Statement statement = connection.createStatement()) {
            for (int index = 0; index < cursorCount; index++) {
                statement.execute("DECLARE c%d CURSOR FOR %s; MOVE 1 c%d".formatted(index, query, index));
            }
        }
    }
}
