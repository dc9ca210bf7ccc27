package io.lockstep.testing;

import static io.lockstep.testing.Polling.waitUntil;

import io.lockstep.testing.process.TestCluster;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.ResultSet;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An empty node takes over an id at a new address, while the peers still have connections to the old one. */
class ReplacementIT {
    @Test
    void replacementJoinsAfterAHangAndAfterAnOverlap() throws Exception {
        List<Process> replacements = new ArrayList<>();
        try (TestCluster cluster = TestCluster.start("--shards", "4")) {
            cluster.sendSignal(2, "STOP");
            try {
                waitUntil("node 2 is down", () -> hasNode(cluster, "state = 'down'"));
                replacements.add(cluster.startExtraProcess(2, 3));
                waitUntilUp(cluster, 3);

                replacements.add(cluster.startExtraProcess(2, 4));
                waitUntil(
                        "the second replacement has been kept waiting",
                        () -> Files.readString(cluster.directory().resolve("node-4.log"))
                                .contains("Waiting for a controller leader"));
                replacements.getFirst().destroyForcibly().waitFor();
                waitUntilUp(cluster, 4);
            } finally {
                cluster.killNode(2);
                for (Process replacement : replacements) {
                    replacement.destroyForcibly().waitFor();
                }
            }
        }
    }

    private static void waitUntilUp(TestCluster cluster, int machineIndex) throws Exception {
        String condition = "state = 'up' AND sql_address LIKE '%:" + cluster.getSqlPort(3 * machineIndex) + "'";
        waitUntil(condition, () -> hasNode(cluster, condition));
    }

    private static boolean hasNode(TestCluster cluster, String condition) throws Exception {
        try (Connection connection = cluster.connect(0);
                ResultSet rows = connection
                        .createStatement()
                        .executeQuery("SELECT 1 FROM lockstep.nodes WHERE node_id = 2 AND " + condition)) {
            return rows.next();
        }
    }
}
