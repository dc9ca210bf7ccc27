package io.lockstep.testing.limits;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lockstep.testing.process.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Reads a small view through every node at a fixed rate, over connections that spread across its event loops. Latency counts
 * from the scheduled send time.
 */
final class PageProbe {
    private static final Duration READ_INTERVAL = Duration.ofMillis(80);
    private static final int CONNECTIONS_PER_NODE = 8;
    private static final String PAGE_QUERY = "SELECT name FROM probe_page WHERE id = 1";

    private final TestCluster cluster;
    private final int nodeCount;
    private final Recorder latencyNanos = new Recorder(2);
    private final List<Thread> readers = new ArrayList<>();
    private volatile boolean isRunning;
    private volatile Throwable failure;

    PageProbe(TestCluster cluster, int nodeCount) throws SQLException {
        this.cluster = cluster;
        this.nodeCount = nodeCount;
        cluster.execute(
                "CREATE TABLE probe_rows (id bigint PRIMARY KEY, name text)",
                "INSERT INTO probe_rows VALUES (1, 'expected')",
                "CREATE MATERIALIZED VIEW probe_page AS SELECT id, name FROM probe_rows",
                "CREATE INDEX ON probe_page (id)");
    }

    /** Waits until the page is readable through every node, then starts the readers. */
    void start() throws SQLException {
        isRunning = true;
        for (int index = 0; index < nodeCount * CONNECTIONS_PER_NODE; index++) {
            // Without prepared statements the probe holds no session memory, which scenarios check for leaks.
            Connection connection =
                    DriverManager.getConnection(cluster.getJdbcUrl(index % nodeCount) + "&preferQueryMode=simple");
            try (Statement statement = connection.createStatement()) {
                statement.execute("SET lockstep.read_consistency = 'latest'; SET lockstep.wait_timeout = '10min'");
                statement.execute(PAGE_QUERY);
                statement.execute("RESET ALL");
            }
            readers.add(Thread.ofPlatform().start(() -> readPages(connection)));
        }
    }

    void stop() {
        isRunning = false;
        readers.forEach(Uninterruptibles::joinUninterruptibly);
        readers.clear();
    }

    /** Asserts that no read has failed, and describes the latency of the reads since the last call. */
    String takeSummary() throws InterruptedException {
        Histogram histogram = latencyNanos.getIntervalHistogram();
        while (histogram.getTotalCount() == 0 && failure == null) {
            Thread.sleep(READ_INTERVAL);
            histogram = latencyNanos.getIntervalHistogram();
        }
        assertThat(failure).as("failure of an unrelated page read").isNull();
        return "%d reads, p99 %.1f ms, maximum %.1f ms"
                .formatted(
                        histogram.getTotalCount(),
                        histogram.getValueAtPercentile(99) / 1e6,
                        histogram.getMaxValue() / 1e6);
    }

    private void readPages(Connection connection) {
        try (connection;
                PreparedStatement page = connection.prepareStatement(PAGE_QUERY)) {
            for (long sendNanos = System.nanoTime(); isRunning; sendNanos += READ_INTERVAL.toNanos()) {
                LockSupport.parkNanos(sendNanos - System.nanoTime());
                try (ResultSet rows = page.executeQuery()) {
                    assertThat(rows.next()).isTrue();
                    assertThat(rows.getString(1)).isEqualTo("expected");
                }
                latencyNanos.recordValue(Math.max(0, System.nanoTime() - sendNanos));
            }
        } catch (SQLException | AssertionError e) {
            failure = e;
        }
    }
}
