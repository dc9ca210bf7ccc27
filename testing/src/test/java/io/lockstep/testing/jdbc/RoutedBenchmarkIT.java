package io.lockstep.testing.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RoutedBenchmarkIT {
    @Test
    void checksRoutedAndHotReadsOfPartitionedViews() throws Exception {
        try (TestCluster cluster = TestCluster.startFullSpeed(
                TestCluster.SESSION_READS, "--view-partitions", "3", "--view-replicas", "2")) {
            String url = "--url=" + cluster.getUrl(0);
            CompletableFuture<String> secondShare = CompletableFuture.supplyAsync(() -> loadShare(url, 1));
            loadShare(url, 0);
            secondShare.join();
            try (Connection connection = cluster.connect(0);
                    ResultSet row = connection.createStatement().executeQuery("SELECT count(*) FROM orders")) {
                assertThat(row.next()).isTrue();
                assertThat(row.getLong(1)).isEqualTo(400 * 50 + 1000);
            }
            String output = Commands.runLockstep(
                            "bench",
                            "run",
                            url,
                            "--route",
                            "--rate=500",
                            "--rate-steps=1,2",
                            "--hot-reads=0.3",
                            "--warmup=1",
                            "--duration=4",
                            "--threads=1",
                            "--connections=3",
                            "--write-connections=12",
                            "--skip-verify")
                    .requireSuccess();
            assertThat(output).contains("product_page", "seller_dashboard", "token_read", " 0 errors, 0 violations");
        }
    }

    private static String loadShare(String url, int processIndex) {
        return Commands.runLockstep(
                        "bench",
                        "load",
                        url,
                        "--customers=400",
                        "--best-seller-orders=1000",
                        "--process-count=2",
                        "--process-index=" + processIndex,
                        "--connections=" + (2 + processIndex))
                .requireSuccess();
    }
}
