package io.lockstep.testing.limits;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.lockstep.testing.process.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Runs the largest statement of every kind at once. Each succeeds or is refused, no node exits, and each then succeeds alone. */
class MixedLargeLoadIT {
    private static final int KEY_COUNT = SmallCluster.chooseSize(3, 8);
    private static final int WIDE_LENGTH = 16_000_000;
    private static final Duration LOAD_DURATION = Duration.ofSeconds(SmallCluster.chooseSize(10, 60));

    // On a slow machine the load continues beyond its duration until it has these successes.
    private static final int MIN_SUCCESS_COUNT = SmallCluster.chooseSize(30, 100);
    private static final int MIN_SUCCEEDED_LOAD_COUNT = 7;
    private static final Duration SUCCESS_TIMEOUT = Duration.ofMinutes(5);

    /** Insufficient resources or memory, a rollback, a view that lags, and committed rows that could not be returned. */
    private static final Set<String> REFUSAL_STATES = Set.of("53000", "53200", "40001", "55P03", "08007");

    @FunctionalInterface
    private interface Operation {
        void run(Connection connection, int key) throws Exception;
    }

    private record Load(String name, int sessionCount, Operation operation) {}

    @AutoClose
    private final SmallCluster cluster = SmallCluster.start();

    private final String largeParameter = "z".repeat(33_000_000);
    private final AtomicInteger lastKey = new AtomicInteger();
    private final Multiset<String> outcomes = ConcurrentHashMultiset.create();
    private final Multiset<String> successes = ConcurrentHashMultiset.create();

    MixedLargeLoadIT() throws IOException, SQLException {}

    @Test
    void nodesSurviveAllLargeStatementsAtOnce() throws Exception {
        createRelations();
        long deadlineNanos = System.nanoTime() + LOAD_DURATION.toNanos();
        List<Future<?>> sessions = new ArrayList<>();
        try (ExecutorService clients = Executors.newCachedThreadPool()) {
            for (Load load : listLoads()) {
                for (int index = 0; index < load.sessionCount(); index++) {
                    int sessionIndex = sessions.size();
                    sessions.add(clients.submit(() -> repeatUntil(deadlineNanos, load, sessionIndex)));
                }
            }
        }
        outcomes.entrySet().stream().map(Object::toString).sorted().forEach(System.out::println);
        cluster.finishPhase("the mixed load");
        for (Future<?> session : sessions) {
            session.get();
        }
        assertThat(hasEnoughSuccesses()).as("successes %s", successes).isTrue();
        for (Load load : listLoads()) {
            runAlone(load);
        }
        cluster.finishPhase("each statement alone");
        assertThat(cluster.query(0, "SELECT sum(total) FROM batch_lengths"))
                .isEqualTo(cluster.query(1, "SELECT sum(length(body)) FROM batches"));
        cluster.verifyViews();
    }

    private void createRelations() throws SQLException {
        for (String table : List.of("wide", "documents", "narrow", "upserted", "batches")) {
            cluster.nodes().execute("CREATE TABLE " + table + " (k int, id int, body text, PRIMARY KEY (k, id))");
        }
        for (int key = 0; key < KEY_COUNT; key++) {
            cluster.nodes()
                    .execute(formatInsert("wide", key, 1, WIDE_LENGTH), formatInsert("documents", key, 1000, 50_000));
        }
        cluster.nodes()
                .execute(
                        "CREATE MATERIALIZED VIEW wide_view AS TABLE wide",
                        "CREATE MATERIALIZED VIEW upserted_view AS TABLE upserted",
                        "CREATE MATERIALIZED VIEW batch_lengths AS SELECT k, sum(length(body)) AS total FROM batches GROUP BY k");
    }

    private List<Load> listLoads() {
        return List.of(
                new Load(
                        "large transaction",
                        3,
                        (connection, _) -> execute(connection, formatNewKeyInsert("batches", 1000, 60_000))),
                new Load("open transaction", 2, (connection, _) -> holdTransaction(connection)),
                new Load(
                        "many rows",
                        1,
                        (connection, _) -> execute(connection, formatNewKeyInsert("narrow", 700_000, 1))),
                new Load(
                        "wide read",
                        6,
                        (connection, key) ->
                                assertTotalLength(connection, "SELECT body FROM wide WHERE k = " + key, WIDE_LENGTH)),
                new Load("wide write", 6, this::upsertWideRow),
                new Load(
                        "large parameter",
                        3,
                        (connection, _) -> execute(connection, "SELECT length(?::text)", largeParameter)),
                new Load(
                        "large function result",
                        3,
                        (connection, _) -> assertTotalLength(connection, "SELECT repeat('x', 30000000)", 30_000_000)),
                new Load(
                        "large result",
                        3,
                        (connection, key) -> assertTotalLength(
                                connection, "SELECT body FROM documents WHERE k = " + key, 50_000_000)),
                new Load(
                        "large sort",
                        3,
                        (connection, key) -> assertTotalLength(
                                connection,
                                "SELECT body FROM documents WHERE k = " + key + " ORDER BY body OFFSET 400 LIMIT 1",
                                50_000)),
                new Load(
                        "large RETURNING",
                        2,
                        (connection, _) -> assertTotalLength(
                                connection,
                                formatNewKeyInsert("narrow", 50, 1) + " RETURNING repeat(body, 1000000)",
                                50_000_000)),
                new Load("rebuild", 1, (connection, _) -> execute(connection, "REFRESH MATERIALIZED VIEW wide_view")),
                new Load("verify", 1, (connection, _) -> execute(connection, "SELECT lockstep.verify('wide_view')")),
                new Load("change feed", 1, (connection, _) -> readFeedSnapshot(connection)),
                new Load("backup", 1, (_, _) -> takeBackup()));
    }

    private Void repeatUntil(long deadlineNanos, Load load, int sessionIndex) throws Exception {
        do {
            tryRunLoad(load, sessionIndex);
        } while (System.nanoTime() < deadlineNanos + (hasEnoughSuccesses() ? 0 : SUCCESS_TIMEOUT.toNanos()));
        return null;
    }

    private boolean hasEnoughSuccesses() {
        return successes.size() >= MIN_SUCCESS_COUNT && successes.elementSet().size() >= MIN_SUCCEEDED_LOAD_COUNT;
    }

    /** The logs and the views may still be busy with earlier statements, so a refusal is retried. */
    private void runAlone(Load load) throws Exception {
        long deadlineNanos = System.nanoTime() + SUCCESS_TIMEOUT.toNanos();
        while (!tryRunLoad(load, 0)) {
            System.out.println("Refused alone: " + load.name());
            assertThat(System.nanoTime() < deadlineNanos)
                    .as("%s succeeds alone, with outcomes %s", load.name(), outcomes)
                    .isTrue();
        }
    }

    /** Returns false, after a pause, if the operation was refused. */
    private boolean tryRunLoad(Load load, int sessionIndex) throws Exception {
        try (Connection connection = cluster.nodes().connect(sessionIndex % 3)) {
            load.operation().run(connection, sessionIndex % KEY_COUNT);
            outcomes.add(load.name() + ": succeeded");
            successes.add(load.name());
            return true;
        } catch (SQLException e) {
            outcomes.add(load.name() + ": " + e.getSQLState());
            if (!REFUSAL_STATES.contains(e.getSQLState())) {
                throw e;
            }
            Thread.sleep(500);
            return false;
        }
    }

    private void holdTransaction(Connection connection) throws SQLException, InterruptedException {
        connection.setAutoCommit(false);
        execute(connection, formatNewKeyInsert("batches", 1000, 60_000));
        Thread.sleep(LOAD_DURATION.dividedBy(6));
        connection.rollback();
    }

    private void upsertWideRow(Connection connection, int key) throws SQLException {
        execute(
                connection,
                "INSERT INTO upserted VALUES (?, 1, ?) ON CONFLICT (k, id) DO UPDATE SET body = excluded.body",
                key,
                lastKey.incrementAndGet() + "y".repeat(WIDE_LENGTH));
    }

    private static void readFeedSnapshot(Connection connection) throws SQLException {
        CopyOut feed =
                connection.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY (SUBSCRIBE wide_view) TO STDOUT");
        for (int key = 0; key < KEY_COUNT; key++) {
            assertThat(feed.readFromCopy().length).isGreaterThan(WIDE_LENGTH);
        }
    }

    private void takeBackup() throws IOException, SQLException {
        Path directory = Files.createTempDirectory(cluster.nodes().directory(), "backup");
        Commands.Result result =
                Commands.runLockstep("backup", "--url", cluster.nodes().getUrl(0), directory.toString());
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        if (result.exitCode() != 0) {
            throw new SQLException(result.output(), result.output().contains("memory") ? "53200" : "XX000");
        }
    }

    private String formatNewKeyInsert(String table, int rowCount, int bodyLength) {
        return formatInsert(table, lastKey.incrementAndGet(), rowCount, bodyLength);
    }

    private static String formatInsert(String table, int key, int rowCount, int bodyLength) {
        return "INSERT INTO %s SELECT %d, i, repeat('x', %d) FROM generate_series(1, %d) i"
                .formatted(table, key, bodyLength, rowCount);
    }

    private static void execute(Connection connection, String sql, Object... parameters) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setObject(index + 1, parameters[index]);
            }
            statement.execute();
        }
    }

    private static void assertTotalLength(Connection connection, String sql, long expectedLength) throws SQLException {
        long totalLength = 0;
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            while (rows.next()) {
                totalLength += rows.getString(1).length();
            }
        }
        assertThat(totalLength).as(sql).isEqualTo(expectedLength);
    }
}
