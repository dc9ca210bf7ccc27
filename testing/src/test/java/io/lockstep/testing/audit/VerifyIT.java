package io.lockstep.testing.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.system.SystemDisk;
import io.lockstep.testing.StoredText;
import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs {@code lockstep verify} against real processes, one of which has a wrong row in its RocksDB store. */
class VerifyIT {
    private static final List<String> DIFFERENCES =
            List.of("node 2", "key (7): missing row (7, original)", "key (7): unexpected row (7, replaced)");

    @Test
    void reportsAndRepairsWrongRowOnDisk() throws Exception {
        try (TestCluster cluster = TestCluster.start()) {
            cluster.execute(
                    "CREATE TABLE items (id bigint PRIMARY KEY, label text)",
                    "INSERT INTO items VALUES (7, 'original')",
                    "CREATE MATERIALIZED VIEW \"Labels\" AS SELECT * FROM items",
                    "SET lockstep.atomicity = 'per_key'",
                    // A replica writes a checkpoint only once its log is long.
                    "INSERT INTO items SELECT -n, repeat('x', 25000) FROM generate_series(1, 999) n");
            assertThat(Commands.runLockstep("verify", "--url", cluster.getUrl(0))
                            .requireSuccess())
                    .contains("\"Labels\": equal, 1,000 rows");
            assertThat(Commands.runLockstep("verify", "--url", cluster.getUrl(0), "items")
                            .exitCode())
                    .isEqualTo(2);

            Commands.Result result = plantAndVerify(cluster);
            assertThat(result.output()).contains(DIFFERENCES);
            assertThat(result.exitCode()).isOne();
            assertThat(Commands.runLockstep("verify", "--url", cluster.getUrl(0))
                            .requireSuccess())
                    .contains("equal");
        }
    }

    /** The continuous audit may repair the row first. It must then have reported it, and the row is planted again. */
    private static Commands.Result plantAndVerify(TestCluster cluster) throws Exception {
        long reportedCut = 0;
        for (int attempt = 0; ; attempt++) {
            plantWrongRow(cluster, 2);
            Commands.Result result = Commands.runLockstep("verify", "--url", cluster.getUrl(0));
            if (result.exitCode() != 0 || attempt == 3) {
                return result;
            }
            assertThat(result.output()).contains(": equal");
            try (Connection connection = cluster.connect(0);
                    ResultSet audit = connection
                            .createStatement()
                            .executeQuery("SELECT cut, detail FROM lockstep.audits WHERE mismatch_count > 0 AND cut > "
                                    + reportedCut + " ORDER BY cut DESC")) {
                assertThat(audit.next())
                        .as("the continuous audit has reported the row")
                        .isTrue();
                assertThat(audit.getString("detail")).contains(DIFFERENCES);
                reportedCut = audit.getLong("cut");
            }
        }
    }

    private static void plantWrongRow(TestCluster cluster, int nodeId) throws Exception {
        boolean isPlanted = false;
        for (int attempt = 0; !isPlanted; attempt++) {
            assertThat(attempt).as("restarts until a checkpoint holds the row").isLessThan(5);
            Thread.sleep(Duration.ofSeconds(2L * attempt));
            cluster.killNode(nodeId);
            isPlanted = StoredText.replaceInViewFiles(new SystemDisk(cluster.getDataDirectory(nodeId)));
            cluster.startStoppedNodes();
        }
    }
}
