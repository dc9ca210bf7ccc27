package io.lockstep.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestCluster;
import io.lockstep.testing.session.SqlSession;
import org.junit.jupiter.api.Test;

/** The command of docs/replication.md for a lost majority. */
class ForcedRecoveryIT {
    @Test
    void clusterStartAcceptsTheSurvivingNodes() throws Exception {
        try (TestCluster cluster = TestCluster.start("--shards=2")) {
            cluster.execute("CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders VALUES (1)");
            cluster.stop();
            Commands.runLockstep(
                            "cluster",
                            "start",
                            "--data-dir=" + cluster.directory(),
                            "--unsafe-accept-data-loss=1,2",
                            "--surviving-nodes=0")
                    .requireSuccess();

            try (SqlSession session = new SqlSession(cluster.connect(0))) {
                assertThat(session.query("SELECT id FROM orders WHERE id = 1")).isEqualTo("1");
            }
        }
    }
}
