package io.lockstep.testing.jdbc;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import io.lockstep.testing.process.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Compares pgjdbc with the routing driver on a view with three partitions of one replica. See docs/jdbc.md. */
final class RoutingDriverBenchmark {
    private static final int KEY_COUNT = 10_000;
    private static final int CONNECTION_COUNT = 6;
    private static final int READS_PER_CONNECTION = 10_000;

    private RoutingDriverBenchmark() {}

    static void main() throws Exception {
        try (TestCluster cluster = TestCluster.startFullSpeed(
                TestCluster.SESSION_READS, "--view-partitions", "3", "--view-replicas", "1")) {
            cluster.execute(
                    "CREATE TABLE items (owner bigint, id bigint, name text, PRIMARY KEY (owner, id))",
                    "SET lockstep.atomicity = 'per_key'",
                    "INSERT INTO items SELECT n / 20, n, repeat('x', 100) FROM generate_series(0, "
                            + (KEY_COUNT * 20 - 1) + ") n",
                    "CREATE MATERIALIZED VIEW pages AS SELECT * FROM items");
            IntFunction<String> routed =
                    nodeId -> cluster.getJdbcUrl(nodeId).replace("jdbc:postgresql:", "jdbc:lockstep:");
            for (int round = 0; round < 5; round++) {
                measure("pgjdbc, uniform keys", cluster, cluster::getJdbcUrl, KEY_COUNT);
                measure("routing, uniform keys", cluster, routed, KEY_COUNT);
                measure("pgjdbc, one key", cluster, cluster::getJdbcUrl, 1);
                measure("routing, one key", cluster, routed, 1);
            }
        }
    }

    private static void measure(String name, TestCluster cluster, IntFunction<String> urls, int keyCount)
            throws Exception {
        List<ProcessHandle> nodes = new ArrayList<>();
        for (JsonNode pid : cluster.getStatus().findValues("pid")) {
            nodes.add(ProcessHandle.of(pid.asLong()).orElseThrow());
        }
        long[] startCpuNanos = readCpuNanos(nodes);
        long totalLatencyNanos = 0;
        try (ExecutorService executor = Executors.newFixedThreadPool(CONNECTION_COUNT)) {
            for (Future<Long> elapsed : executor.invokeAll(IntStream.range(0, CONNECTION_COUNT)
                    .<Callable<Long>>mapToObj(i -> () -> timeReads(urls.apply(i % nodes.size()), keyCount))
                    .toList())) {
                totalLatencyNanos += elapsed.get();
            }
        }
        long[] endCpuNanos = readCpuNanos(nodes);
        LongSummaryStatistics cpuNanos = IntStream.range(0, nodes.size())
                .mapToLong(i -> endCpuNanos[i] - startCpuNanos[i])
                .summaryStatistics();
        int readCount = CONNECTION_COUNT * READS_PER_CONNECTION;
        System.out.printf(
                "%-22s mean latency %4d us, server CPU %4d us per read, busiest node %d%%%n",
                name,
                totalLatencyNanos / 1000 / readCount,
                cpuNanos.getSum() / 1000 / readCount,
                100 * cpuNanos.getMax() / cpuNanos.getSum());
    }

    private static long timeReads(String url, int keyCount) throws SQLException {
        try (Connection connection = DriverManager.getConnection(url);
                PreparedStatement read = connection.prepareStatement("SELECT * FROM pages WHERE owner = ?")) {
            long startNanos = System.nanoTime();
            for (int i = 0; i < READS_PER_CONNECTION; i++) {
                long key = ThreadLocalRandom.current().nextLong(keyCount);
                read.setLong(1, key);
                ResultSet rows = read.executeQuery();
                checkState(rows.next() && rows.getLong(1) == key, "wrong page for key %s", key);
            }
            return System.nanoTime() - startNanos;
        }
    }

    private static long[] readCpuNanos(List<ProcessHandle> nodes) {
        return nodes.stream()
                .mapToLong(node -> node.info().totalCpuDuration().orElseThrow().toNanos())
                .toArray();
    }
}
