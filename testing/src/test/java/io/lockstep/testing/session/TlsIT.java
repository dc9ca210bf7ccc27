package io.lockstep.testing.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class TlsIT {
    @Test
    @Timeout(120)
    void clientVerifiesTheCertificateAndExchangesLargeMessages(@TempDir Path directory) throws Exception {
        Path certificate = directory.resolve("certificate.pem");
        Path key = directory.resolve("key.pem");
        Commands.run(
                        "openssl",
                        "req",
                        "-x509",
                        "-newkey",
                        "rsa:2048",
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
        try (PortRange ports = PortRange.reserve()) {
            int port = ports.firstPort();
            Path log = directory.resolve("node.log");
            ProcessBuilder builder = new ProcessBuilder(
                    Commands.PROJECT_ROOT.resolve("bin/lockstep").toString(),
                    "node",
                    "--node-id=0",
                    "--data-dir=" + directory.resolve("data"),
                    "--seeds=0=127.0.0.1:" + (port + 1),
                    "--sql-port=" + port,
                    "--peer-port=" + (port + 1),
                    "--http-port=" + (port + 2),
                    "--memory=1500m",
                    "--threads=2",
                    "--shards=2",
                    "--tls-certificate=" + certificate,
                    "--tls-key=" + key);
            builder.environment()
                    .putAll(Map.of(
                            "LOCKSTEP_PASSWORD", "tls-test-password", "LOCKSTEP_CLUSTER_SECRET", "s".repeat(40)));
            Process node = builder.redirectErrorStream(true)
                    .redirectOutput(log.toFile())
                    .start();
            String url = "jdbc:postgresql://127.0.0.1:" + port
                    + "/lockstep?user=lockstep&password=tls-test-password&sslmode=verify-full&sslrootcert="
                    + certificate;
            try (SqlSession session = connectWhenReady(url, node, log)) {
                String text = "é".repeat(2_000_000);
                assertThat(session.query("SELECT '" + text + "'")).isEqualTo(text);
            } finally {
                node.destroyForcibly().waitFor();
            }
        }
    }

    private static SqlSession connectWhenReady(String url, Process node, Path log)
            throws InterruptedException, IOException {
        while (true) {
            try {
                return new SqlSession(DriverManager.getConnection(url));
            } catch (SQLException e) {
                if (node.waitFor(Duration.ofMillis(200))) {
                    throw new AssertionError("the node exited: " + Files.readString(log), e);
                }
            }
        }
    }
}
