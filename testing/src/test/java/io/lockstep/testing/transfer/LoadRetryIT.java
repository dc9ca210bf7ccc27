package io.lockstep.testing.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestCluster;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** {@code lockstep bench load} stores every row once, although a COPY fails after a part of its rows has committed. */
class LoadRetryIT {
    private static final String ORDER_STATUS = ",delivered,";

    @Test
    void failedCopyIsRepeatedWithItsMissingRows() throws Exception {
        AtomicInteger chunkCount = new AtomicInteger();
        try (TestCluster cluster = TestCluster.start("--nodes=1");
                StatementProxy proxy = new StatementProxy(cluster.getSqlPort(0), message -> {
                    // Chunk 1 is lost and chunk 2 commits. Chunk 3 starts the repeated statement, and is lost.
                    int chunkNumber = message.contains(ORDER_STATUS) ? chunkCount.incrementAndGet() : 0;
                    if (chunkNumber == 2) {
                        copyOrders(cluster, message.substring(Integer.BYTES));
                    }
                    if (chunkNumber == 2 || chunkNumber == 3) {
                        throw new SQLException("the connection has failed");
                    }
                })) {
            String url = cluster.getUrl(0).replace(":" + cluster.getSqlPort(0), ":" + proxy.getPort());
            // With a single host, the command would discover the node's own port.
            url = url.replaceFirst("@([^/]+)", "@$1,$1") + "?sslmode=disable";

            String output = Commands.runLockstep(
                            "bench",
                            "load",
                            "--url",
                            url,
                            "--customers=100",
                            "--best-seller-orders=0",
                            "--connections=1")
                    .requireSuccess();

            assertThat(chunkCount).hasValueGreaterThan(3);
            long expectedCount = Long.parseLong(LatestRows.queryRow(cluster, "SELECT sum(order_count) FROM customers"));
            assertThat(LatestRows.queryRow(cluster, "SELECT count(*) FROM orders"))
                    .isEqualTo(Long.toString(expectedCount));
            assertThat(output).containsPattern(String.format(Locale.ROOT, "orders .* %,d rows ", expectedCount));
        }
    }

    private static void copyOrders(TestCluster cluster, String csv) throws SQLException {
        try (Connection connection = cluster.connect(0)) {
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn("COPY orders FROM STDIN WITH (FORMAT csv)", new StringReader(csv));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
