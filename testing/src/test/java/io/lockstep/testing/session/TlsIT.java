package io.lockstep.testing.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.lockstep.bench.wire.PipelinedConnection;
import io.lockstep.bench.wire.ResponseListener;
import io.lockstep.bench.wire.ResultRow;
import io.lockstep.client.DatabaseUrl;
import io.lockstep.testing.process.Commands;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class TlsIT {
    /** BoringSSL serves the first key type, and the JDK the second. */
    @ParameterizedTest
    @ValueSource(strings = {"rsa:2048", "ed448"})
    void clientVerifiesTheCertificateAndExchangesLargeMessages(String keyType, @TempDir Path directory)
            throws Exception {
        Path certificate = directory.resolve("certificate.pem");
        Path key = directory.resolve("key.pem");
        Commands.run(
                        "openssl",
                        "req",
                        "-x509",
                        "-newkey",
                        keyType,
                        "-nodes",
                        "-subj",
                        "/CN=localhost",
                        "-addext",
                        "subjectAltName=IP:127.0.0.1",
                        "-keyout",
                        key.toString(),
                        "-out",
                        certificate.toString())
                .requireSuccess();
        try (SingleNode node =
                SingleNode.start(directory, List.of(), "--tls-certificate=" + certificate, "--tls-key=" + key)) {
            String url = node.getUrl("127.0.0.1", "&sslmode=verify-full&sslrootcert=" + certificate);
            try (SqlSession session = new SqlSession(DriverManager.getConnection("jdbc:" + url))) {
                String text = "é".repeat(2_000_000);
                assertThat(session.query("SELECT '" + text + "'")).isEqualTo(text);
            }
            Commands.runLockstep("verify", "--url", url).requireSuccess();
            assertThat(countPipelinedRows(url, "SELECT md5(id::text) FROM generate_series(1, 20000) id"))
                    .isEqualTo(20_000);
            assertThatThrownBy(() -> countPipelinedRows(node.getUrl("127.0.0.1", "&sslrootcert=system"), "SELECT 1"))
                    .hasMessageContaining("TLS failed");
        }
    }

    @Test
    void commandsRefuseAConnectionThatIsLessSecureThanRequested(@TempDir Path directory) throws Exception {
        try (SingleNode node = SingleNode.start(directory, List.of())) {
            String launcher = Commands.PROJECT_ROOT.resolve("bin/lockstep").toString();
            String url = node.getUrl("127.0.0.1", "");
            assertThat(Commands.run("env", "PGSSLMODE=verify-full", launcher, "verify", "--url", url)
                            .output())
                    .contains("does not support SSL");
            assertThat(Commands.runLockstep("verify", "--url", url + "&channel_binding=require")
                            .output())
                    .containsIgnoringCase("channel binding");
            assertThat(Commands.runLockstep("verify", "--url", url + "&ssl_mode=require")
                            .output())
                    .contains("ssl_mode");
            assertThatThrownBy(() -> countPipelinedRows(url + "&sslmode=require", "SELECT 1"))
                    .hasMessageContaining("does not support TLS");
        }
    }

    @Test
    void nodeWithoutACertificateRequiresTlsBeyondLoopback(@TempDir Path directory) throws Exception {
        assumeThat(Commands.run("unshare", "--map-root-user", "--net", "true").exitCode())
                .as("permission to create a network namespace")
                .isZero();
        String host = "192.0.2.1";
        String script =
                "PATH=$PATH:/usr/sbin; ip link set lo up && ip address add " + host + " dev lo && exec \"$0\" \"$@\"";
        List<String> wrapper = List.of("unshare", "--map-root-user", "--net", "sh", "-c", script);
        try (SingleNode node = SingleNode.start(directory, wrapper, "--listen=0.0.0.0", "--advertise=" + host)) {
            assertThat(runPsqlBeside(node, node.getUrl(host, "&sslmode=disable")))
                    .contains("requires TLS");
            assertThat(runPsqlBeside(node, node.getUrl(host, ""))).contains("SSL connection");
        }
    }

    private static String runPsqlBeside(SingleNode node, String url) {
        String target = "--target=" + node.process().pid();
        return Commands.run(
                        "nsenter", target, "--user", "--net", "--preserve-credentials", "psql", url, "-c", "\\conninfo")
                .output();
    }

    /** Runs {@code sql} as the load generator does. */
    private static int countPipelinedRows(String url, String sql) throws IOException {
        var listener = new ResponseListener() {
            int rowCount;
            boolean isReady;

            @Override
            public void onRow(ResultRow row) {
                rowCount++;
            }

            @Override
            public void onError(String sqlState, String message) throws IOException {
                throw new IOException(message);
            }

            @Override
            public void onReady() {
                isReady = true;
            }
        };
        try (PipelinedConnection connection = PipelinedConnection.open(DatabaseUrl.parse(url), 0, List.of(sql))) {
            connection.execute(0);
            connection.sync();
            while (!listener.isReady) {
                connection.flush();
                connection.receive(listener);
            }
        }
        return listener.rowCount;
    }
}
