package io.lockstep.testing.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.zaxxer.hikari.HikariDataSource;
import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.PortRange;
import io.lockstep.testing.session.SqlSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** psycopg 3, directly and through PgBouncer. Most assertions are in the Python scripts. */
final class PsycopgIT extends ClientTestBase {
    @Test
    void runsDriverFeatures() {
        runPython("psycopg_features.py", cluster.getUrl(0));
    }

    @Test
    void poolReadsItsWrites() {
        runPython("psycopg_read_your_writes.py", cluster.getUrl(0), cluster.getUrl(2));
    }

    @Test
    void readsItsWritesThroughPgBouncer(@TempDir Path directory) throws Exception {
        try (PortRange ports = PortRange.reserve()) {
            Process bouncer = startPgBouncer(directory, ports.firstPort());
            try {
                // The script's pools retry until PgBouncer listens.
                String url =
                        "postgresql://lockstep:%s@127.0.0.1:%d/".formatted(cluster.getPassword(), ports.firstPort());
                runPython("psycopg_read_your_writes.py", url + "writer", url + "reader");
            } finally {
                bouncer.destroyForcibly().waitFor();
            }
        }
    }

    @Test
    void idempotentRetryThroughPgBouncerGetsACurrentToken(@TempDir Path directory) throws Exception {
        cluster.execute("CREATE TABLE retried (id int PRIMARY KEY)");
        try (PortRange ports = PortRange.reserve()) {
            Process bouncer = startPgBouncer(directory, ports.firstPort());
            try (HikariDataSource pool = new HikariDataSource()) {
                pool.setJdbcUrl("jdbc:postgresql://127.0.0.1:" + ports.firstPort()
                        + "/writer?preferQueryMode=simple&user=lockstep&password=" + cluster.getPassword());
                // The pool retries until PgBouncer listens.
                pool.setInitializationFailTimeout(60_000);
                pool.setMaximumPoolSize(2);
                SqlSession first = new SqlSession(pool.getConnection());
                SqlSession retry = new SqlSession(pool.getConnection());
                int staleTokenCount = 0;
                for (int id = 0; id < 20; id++) {
                    String tokenBeforeWrite = retry.getToken();
                    String insert = "INSERT INTO retried VALUES (" + id + ") ON CONFLICT DO NOTHING";
                    first.execute(insert);
                    retry.execute(insert);
                    staleTokenCount += retry.getToken().equals(tokenBeforeWrite) ? 1 : 0;
                }

                assertThat(staleTokenCount).as("stale tokens").isZero();
            } finally {
                bouncer.destroyForcibly().waitFor();
            }
        }
    }

    private Process startPgBouncer(Path directory, int port) throws IOException {
        Path users =
                Files.writeString(directory.resolve("users.txt"), "\"lockstep\" \"" + cluster.getPassword() + "\"\n");
        Path configuration = Files.writeString(directory.resolve("pgbouncer.ini"), """
                [databases]
                writer = host=127.0.0.1 port=%d dbname=lockstep
                reader = host=127.0.0.1 port=%d dbname=lockstep
                [pgbouncer]
                listen_addr = 127.0.0.1
                listen_port = %d
                unix_socket_dir =
                pool_mode = transaction
                auth_type = scram-sha-256
                auth_file = %s
                """.formatted(
                        cluster.getSqlPort(0), cluster.getSqlPort(2), port, users));
        List<String> command = Lists.newArrayList("/usr/sbin/pgbouncer", configuration.toString());
        if (System.getProperty("user.name").equals("root")) {
            // PgBouncer refuses to run as root.
            Files.setPosixFilePermissions(
                    directory, java.nio.file.attribute.PosixFilePermissions.fromString("rwx--x--x"));
            command.add("--user=nobody");
        }
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(Commands.PROJECT_ROOT
                        .resolve("testing/target/pgbouncer.log")
                        .toFile())
                .start();
    }
}
