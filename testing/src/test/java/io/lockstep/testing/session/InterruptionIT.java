package io.lockstep.testing.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** Interrupts every kind of statement at random moments, and checks that each reported outcome is true. */
class InterruptionIT extends TwoSessionFixture {
    private static final int CLIENT_COUNT = 6;
    private static final int CONNECTIONS_PER_CLIENT = 8;
    private static final int OPERATIONS_PER_CONNECTION = 25;
    private static final String INCREMENT = "UPDATE accounts SET balance = balance + 1 WHERE id = @";

    private final AtomicLong acknowledgedCount = new AtomicLong();
    private final AtomicLong cancelledCount = new AtomicLong();

    @Test
    void timeoutInterruptsAPageReadWhoseFilterDropsEveryRow() throws Exception {
        first.execute(bind("INSERT INTO entries SELECT @, id, 'note' FROM generate_series(1, 20000) id"));
        String sql = bind("SELECT id FROM history WHERE account = @ AND md5(repeat(note, 50)) = ?");
        try (PreparedStatement read = first.connection().prepareStatement(sql)) {
            read.setString(1, "no digest");
            assertThat(read.executeQuery().next()).isFalse();
            first.execute("SET statement_timeout = '1ms'");

            assertThatThrownBy(read::executeQuery).hasMessageContaining("statement timeout");
        }
    }

    @Test
    void exactlyTheAcknowledgedWritesCommit() throws Exception {
        first.execute("CREATE TABLE imports (id bigint PRIMARY KEY)");
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (Future<Void> client : threads.invokeAll(IntStream.range(0, CLIENT_COUNT)
                    .<Callable<Void>>mapToObj(seed -> () -> runClient(seed))
                    .toList())) {
                client.get();
            }
        }

        assertThat(acknowledgedCount).hasPositiveValue();
        assertThat(cancelledCount).hasPositiveValue();
        assertThat(first.query(bind("SELECT balance - 100 FROM accounts WHERE id = @")))
                .isEqualTo(acknowledgedCount.toString());
        first.execute("SET lock_timeout = '30s'", "SELECT pg_advisory_lock(1)");
    }

    @Test
    void reportsStatementTimeoutDuringViewBuild() throws SQLException {
        first.execute(
                "CREATE TABLE numbers (n bigint PRIMARY KEY)",
                "SET lockstep.atomicity = 'per_key'",
                "INSERT INTO numbers SELECT generate_series(1, 1000)",
                "SET statement_timeout = 50");

        assertThatThrownBy(
                        () -> first.execute(
                                "CREATE MATERIALIZED VIEW pairs AS SELECT a.n, b.n AS m FROM numbers a JOIN numbers b ON a.n % 2 = b.n % 2"))
                .hasMessageContaining("statement timeout");
    }

    private Void runClient(int seed) throws Exception {
        Random random = new Random(seed);
        for (int i = 0; i < CONNECTIONS_PER_CLIENT; i++) {
            try (SqlSession session = new SqlSession(cluster.connect(seed % 3))) {
                session.execute("SET lockstep.atomicity = 'per_key'", "SET statement_timeout = " + i * i);
                for (int operation = 0; operation < OPERATIONS_PER_CONNECTION; operation++) {
                    try {
                        runOperation(session, random);
                    } catch (SQLException e) {
                        countCancellation(e);
                        session.execute("ROLLBACK");
                    }
                }
                // The connection closes in the middle of this COPY.
                session.execute("RESET statement_timeout", "BEGIN", "SELECT pg_try_advisory_lock(1)", bind(INCREMENT));
                session.connection().unwrap(PGConnection.class).getCopyAPI().copyIn("COPY imports FROM STDIN");
            }
        }
        return null;
    }

    private void runOperation(SqlSession session, Random random) throws SQLException, IOException {
        switch (random.nextInt(5)) {
            case 0 -> {
                session.execute(bind(INCREMENT));
                acknowledgedCount.incrementAndGet();
            }
            case 1 -> {
                session.execute("BEGIN", bind(INCREMENT), "SAVEPOINT a");
                try {
                    session.execute(bind(INCREMENT), "SELECT sum(balance), pg_sleep(0.005) FROM accounts");
                } catch (SQLException e) {
                    countCancellation(e);
                }
                session.execute("ROLLBACK TO a", "COMMIT");
                acknowledgedCount.incrementAndGet();
            }
            case 2 ->
                session.copyIn(
                        "COPY imports FROM STDIN",
                        random.longs(1500)
                                .mapToObj(Long::toString)
                                .collect(Collectors.joining("\n"))
                                .getBytes(UTF_8));
            case 3 -> session.execute("SELECT pg_advisory_xact_lock(1)");
            default -> session.execute("BEGIN READ ONLY; SELECT * FROM balances; SELECT count(*) FROM imports; COMMIT");
        }
    }

    private void countCancellation(SQLException failure) {
        assertThat(failure.getSQLState()).as(failure.getMessage()).isEqualTo("57014");
        cancelledCount.incrementAndGet();
    }
}
