package io.lockstep.testing.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.system.SystemDisk;
import io.lockstep.testing.StoredText;
import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Runs {@code lockstep verify} against real processes, one of which has a wrong row in its RocksDB store. */
class VerifyIT {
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

            plantWrongRow(cluster, 2);
            Commands.Result result = Commands.runLockstep("verify", "--url", cluster.getUrl(0));

            assertThat(result.output())
                    .contains("node 2", "key (7): missing row (7, original)", "key (7): unexpected row (7, replaced)");
            assertThat(result.exitCode()).isOne();
            assertThat(Commands.runLockstep("verify", "--url", cluster.getUrl(0))
                            .requireSuccess())
                    .contains("equal");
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
