package io.lockstep.testing;

import static io.lockstep.testing.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.testing.process.TestCluster;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** {@code lockstep gateway} as a real process. */
class SidecarIT {
    private static final int MACHINE_INDEX = 3;

    @Test
    void servesAStockDriverAndLeavesNoTrace() throws Exception {
        try (TestCluster cluster =
                TestCluster.start(TestCluster.SESSION_READS, "--shards", "4", "--view-partitions", "3")) {
            cluster.execute(
                    "CREATE TABLE items (id bigint PRIMARY KEY, price bigint)",
                    "CREATE MATERIALIZED VIEW prices AS TABLE items");
            Process sidecar = cluster.startSidecar(MACHINE_INDEX);
            try (Connection direct = cluster.connect(0)) {
                waitUntil(
                        "the sidecar has started",
                        () -> Files.readString(cluster.directory().resolve("node-" + MACHINE_INDEX + ".log"))
                                .contains("accepts SQL connections"));
                try (Connection connection = cluster.connect(3 * MACHINE_INDEX)) {
                    for (int id = 0; id < 10; id++) {
                        connection.createStatement().execute("INSERT INTO items VALUES (" + id + ", " + 2 * id + ")");
                        assertThat(queryInt(connection, "SELECT price FROM prices WHERE id = " + id))
                                .isEqualTo(2 * id);
                    }
                }
                assertThat(queryInt(direct, "SELECT count(*) FROM lockstep.nodes WHERE sql_port = 0"))
                        .isEqualTo(1);

                sidecar.destroy();

                waitUntil("the sidecar is removed", () -> queryInt(direct, "SELECT count(*) FROM lockstep.nodes") == 3);
            } finally {
                sidecar.destroyForcibly().waitFor();
            }
        }
    }

    private static int queryInt(Connection connection, String sql) throws SQLException {
        try (ResultSet rows = connection.createStatement().executeQuery(sql)) {
            assertThat(rows.next()).as(sql).isTrue();
            return rows.getInt(1);
        }
    }
}
