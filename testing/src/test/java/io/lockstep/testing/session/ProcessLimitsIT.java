package io.lockstep.testing.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node under the restrictions that service managers and containers impose. */
@Timeout(300)
class ProcessLimitsIT {
    private static final int DESCRIPTOR_LIMIT = 400;

    private static SingleNode node;

    @BeforeAll
    static void startNode(@TempDir Path directory) throws Exception {
        node = SingleNode.start(directory, List.of("prlimit", "--nofile=" + DESCRIPTOR_LIMIT));
    }

    @AfterAll
    static void stopNode() throws Exception {
        node.close();
    }

    @Test
    void clientsCannotTakeTheDescriptorsThatFilesNeed() throws Exception {
        String url = "jdbc:" + node.getUrl("127.0.0.1", "");
        List<AutoCloseable> clients = new ArrayList<>();
        try (SqlSession session = new SqlSession(DriverManager.getConnection(url))) {
            assertThatThrownBy(() -> {
                        while (clients.size() < DESCRIPTOR_LIMIT) {
                            clients.add(DriverManager.getConnection(url));
                        }
                    })
                    .hasFieldOrPropertyWithValue("SQLState", "53300");
            for (int count = 0; count < 100; count++) {
                clients.add(new Socket(
                        InetAddress.getLoopbackAddress(), node.ports().firstPort()));
            }
            session.execute(
                    "CREATE TABLE ticks (id bigint PRIMARY KEY)",
                    "CREATE MATERIALIZED VIEW tick_count AS SELECT count(*) FROM ticks",
                    "INSERT INTO ticks VALUES (1)");
            assertThat(session.query("SELECT * FROM tick_count")).isEqualTo("1");
            assertThat(node.log()).content().doesNotContain("Too many open files");
        } finally {
            for (AutoCloseable client : clients) {
                client.close();
            }
        }
    }

    /** The data directory and the temporary directory may be mounted noexec, and a killed node would leave its copies. */
    @Test
    void loadsNativeLibrariesFromItsInstallation() throws Exception {
        assertThat(Files.readAllLines(Path.of("/proc/" + node.process().pid() + "/maps")))
                .filteredOn(line ->
                        line.contains("librocksdbjni") || line.contains("libnetty") || line.contains("liblz4-java"))
                .anyMatch(line -> line.contains("epoll"))
                .anyMatch(line -> line.contains("liblz4-java"))
                .allMatch(line -> line.contains("/lib/native/"));
    }
}
