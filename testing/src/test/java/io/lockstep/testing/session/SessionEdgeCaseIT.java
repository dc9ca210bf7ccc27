package io.lockstep.testing.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lockstep.testing.KnownBug;
import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logins, queries and refusals that the simulator cannot show, on three nodes of 1g. */
class SessionEdgeCaseIT {
    @AutoClose
    private static TestCluster cluster;

    @RegisterExtension
    final KnownBug knownBug = new KnownBug();

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.startFullSpeed(TestCluster.SESSION_READS, "--node-memory", "1g", "--shards", "8");
    }

    @Test
    void commandsKeepDollarSignsInAPassword() throws SQLException {
        cluster.execute("CREATE USER operator SUPERUSER PASSWORD 'pa$$word'");
        String url = "postgresql://operator:pa$$word@127.0.0.1:" + cluster.getSqlPort(0) + "/lockstep";
        Commands.run("psql", "-Xw", url, "-c", "SELECT 1").requireSuccess();
        Commands.Result result = Commands.runLockstep("verify", "--url", url);

        assertThat(result.exitCode()).as("%s", result.output()).isZero();
        assertThat(Commands.runLockstep("verify", "--help").requireSuccess()).doesNotContain("${");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"a\u200Bb", "a\u0340", "a\u1D43", "\u32FF", "\u00AD", "a\u0308", "a\u00A0b", "\u05D0\uFF11"})
    void unicodePasswordLogsInThroughLibpq(String password) throws SQLException {
        cluster.execute("DROP USER IF EXISTS spaced", "CREATE USER spaced PASSWORD '" + password + "'");
        String url = "postgresql://spaced:%s@127.0.0.1:%d/lockstep"
                .formatted(URLEncoder.encode(password, UTF_8), cluster.getSqlPort(0));
        Commands.Result result = Commands.run("psql", "-Xw", url, "-c", "SELECT 1");

        assertThat(result.exitCode()).as("%s", result.output()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a\u200Bb", "a\u0340", "a\u1D43", "\u32FF", "a\u0308", "a\u00A0b"})
    void unicodePasswordLogsInThroughPgjdbc(String password) throws SQLException {
        cluster.execute("DROP USER IF EXISTS accented", "CREATE USER accented PASSWORD '" + password + "'");
        String url = "jdbc:postgresql://127.0.0.1:" + cluster.getSqlPort(0) + "/lockstep";

        assertThatCode(() ->
                        DriverManager.getConnection(url, "accented", password).close())
                .doesNotThrowAnyException();
        assertThatThrownBy(() -> DriverManager.getConnection(url, "accented", password + "c"))
                .hasMessageContaining("password authentication failed");
    }

    @Test
    void livenessIsReportedBesideIdleHttpConnections() throws IOException {
        int port = cluster.getStatus().get(0).get("http_port").asInt();
        URI liveness = URI.create("http://127.0.0.1:" + port + "/health/live");
        List<Socket> sockets = new ArrayList<>();
        Throwable failure;
        try {
            while (sockets.size() < 100) {
                sockets.add(new Socket(liveness.getHost(), port));
            }
            failure = catchThrowable(() -> liveness.toURL().openStream().close());
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }

        assertThat(failure).isNull();
    }

    @Test
    void commandLogsInWithAZeroWidthSpaceInItsPassword() throws SQLException {
        cluster.execute("CREATE USER pasted SUPERUSER PASSWORD 'a\u200Bb'");
        Commands.Result result = Commands.runLockstep(
                "verify", "--url", "postgresql://pasted:a%E2%80%8Bb@127.0.0.1:" + cluster.getSqlPort(0) + "/lockstep");

        assertThat(result.exitCode()).as("%s", result.output()).isZero();
    }

    @Test
    void lockingWriteOfSeveralValuesSurvivesANewColumn() throws Exception {
        cluster.execute(
                "SET lockstep.atomicity = 'per_key'",
                "CREATE TABLE stock (k int, i int, n int, PRIMARY KEY (k, i))",
                "INSERT INTO stock SELECT g, 1, 0 FROM generate_series(0, 31) g");
        Queue<String> errors = new ConcurrentLinkedQueue<>();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            Future<?> migration = executor.submit(() -> {
                for (int i = 0; i < 150 && errors.isEmpty(); i++) {
                    cluster.execute("ALTER TABLE stock ADD column_" + i + " int");
                    Thread.sleep(100);
                }
                return null;
            });
            List<Future<?>> writers = IntStream.range(0, 4)
                    .<Future<?>>mapToObj(index -> executor.submit(() -> updateStockUntil(migration, index, errors)))
                    .toList();
            migration.get();
            for (Future<?> writer : writers) {
                writer.get();
            }
        }

        assertThat(errors).isEmpty();
    }

    @Test
    void savepointsShareTheNamesOfSettings() throws SQLException {
        try (SqlSession session = new SqlSession(cluster.connect(2))) {
            for (int i = 0; i < 100; i++) {
                session.execute("SET application.setting_with_a_name_of_an_ordinary_length_" + i + " = 1");
            }
            session.execute("BEGIN");
            for (int i = 0; i < 7000; i++) {
                session.execute("SAVEPOINT s; SET LOCAL application.step = " + i);
            }

            assertThat(session.query("SHOW application.step")).isEqualTo("6999");
        }
    }

    @Test
    void sessionAnswersAfterItsCopyWasRefused() throws Exception {
        try (SqlSession other = new SqlSession(cluster.connect(1));
                WireClient client = new WireClient(cluster.getUrl(1))) {
            other.execute(
                    "CREATE TABLE documents (k int, i int, body text, PRIMARY KEY (k, i))",
                    // Takes 66 MB of the pool "sessions".
                    "DECLARE report CURSOR WITH HOLD FOR SELECT repeat('x', 10000) FROM generate_series(1, 6600)");
            client.addMessage('Q', "COPY documents FROM STDIN");
            for (int first : List.of(0, 8000)) {
                client.addMessage('d', (Object) IntStream.range(first, first + 8000)
                        .mapToObj(i -> "1\t" + i + "\t" + "x".repeat(1000) + "\n")
                        .collect(Collectors.joining())
                        .getBytes(UTF_8));
            }
            client.addMessage('c');
            assertThat(client.readUntilReady()).containsAnyOf("Error 53200", "COPY 16000");
            Throwable failure = catchThrowable(() -> client.query("SELECT 1"));

            assertThat(failure).isNull();
        }
    }

    private static Void updateStockUntil(Future<?> migration, int writerIndex, Queue<String> errors)
            throws SQLException {
        String update = IntStream.range(8 * writerIndex, 8 * writerIndex + 8)
                .mapToObj(key -> "(" + key + ", 1)")
                .collect(Collectors.joining(
                        ", ",
                        "UPDATE stock SET n = n + 1 FROM (VALUES ",
                        ") d(k, i) WHERE stock.k = d.k AND stock.i = d.i"));
        try (SqlSession writer = new SqlSession(cluster.connect(writerIndex % 3))) {
            writer.execute("SET lockstep.atomicity = 'per_key'");
            while (!migration.isDone()) {
                Throwable failure = catchThrowable(() -> writer.execute(update));
                if (failure != null && String.valueOf(failure.getMessage()).contains("already committed")) {
                    errors.add(failure.getMessage());
                }
            }
        }
        return null;
    }
}
