package io.lockstep.testing.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestCluster;
import org.junit.jupiter.api.Test;

class RoutedBenchmarkIT {
    @Test
    void checksRoutedAndHotReadsOfPartitionedViews() throws Exception {
        try (TestCluster cluster = TestCluster.startFullSpeed("--view-partitions", "3", "--view-replicas", "2")) {
            String url = "--url=" + cluster.getUrl(0);
            Commands.runLockstep("bench", "load", url, "--customers=400", "--best-seller-orders=1000")
                    .requireSuccess();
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
}
