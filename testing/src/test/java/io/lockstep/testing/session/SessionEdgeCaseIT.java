package io.lockstep.testing.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lockstep.testing.KnownBug;
import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Logins, queries and refusals that the simulator cannot show, on three nodes of 1g. */
class SessionEdgeCaseIT {
    @AutoClose
    private static TestCluster cluster;

    @RegisterExtension
    final KnownBug knownBug = new KnownBug();

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start("--node-memory", "1g", "--shards", "8");
    }

    @Test
    void commandsKeepDollarSignsInAPassword() throws SQLException {
        cluster.execute("CREATE USER operator SUPERUSER PASSWORD 'pa$$word'");
        String url = "postgresql://operator:pa$$word@127.0.0.1:" + cluster.getSqlPort(0) + "/lockstep";
        Commands.run("psql", "-Xw", url, "-c", "SELECT 1").requireSuccess();
        Commands.Result result = Commands.runLockstep("verify", "--url", url);

        knownBug.expectFailure("password authentication failed");
        assertThat(result.exitCode()).as("%s", result.output()).isZero();
    }

    @Test
    void passwordWithAZeroWidthSpaceLogsInThroughLibpq() throws SQLException {
        cluster.execute("CREATE USER spaced PASSWORD 'a" + Character.toString(0x200B) + "b'");
        String url = "postgresql://spaced:a%E2%80%8Bb@127.0.0.1:" + cluster.getSqlPort(0) + "/lockstep";
        Commands.Result result = Commands.run("psql", "-Xw", url, "-c", "SELECT 1");

        knownBug.expectFailure("password authentication failed");
        assertThat(result.exitCode()).as("%s", result.output()).isZero();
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

            knownBug.expectIntermittentFailure("SocketTimeoutException");
            assertThat(failure).isNull();
        }
    }
}
