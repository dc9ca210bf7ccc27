package io.lockstep.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Follows docs/operations.md on real processes while a client checks every write through two views. */
class ElasticityIT {
    private static final int ACCOUNT_COUNT = 200;
    private static final int ADDED_NODE_ID = 3;

    private final AtomicLong checkedWriteCount = new AtomicLong();
    private final FutureTask<Long> traffic = new FutureTask<>(this::runCheckedTraffic);
    private final TestCluster cluster = TestCluster.startFullSpeed("--shards", "16");
    private volatile boolean stopping;

    ElasticityIT() throws IOException {}

    @AfterEach
    void closeCluster() throws IOException {
        stopping = true;
        cluster.close();
    }

    @Test
    void clusterChangesShapeUnderCheckedTraffic() throws Exception {
        createSchema();
        Thread.ofPlatform().daemon().start(traffic);
        Process addedNode = cluster.startExtraProcess(ADDED_NODE_ID, ADDED_NODE_ID);
        try {
            waitUntil(
                    "SELECT count(*) = 1 FROM lockstep.nodes WHERE node_id = 3 AND state = 'up' AND hosted_roles LIKE '%shard%view%'");

            cluster.execute("ALTER SYSTEM SET view_partitions = 3", "ALTER SYSTEM SET projector_partitions = 2");
            waitForViewReplicaCount(6);
            cluster.execute("ALTER SYSTEM SET view_replicas = 3");
            waitForViewReplicaCount(9);

            for (int nodeId = 0; nodeId < ADDED_NODE_ID; nodeId++) {
                cluster.killNode(nodeId);
                cluster.startStoppedNodes();
                waitUntil("SELECT count(*) = 4 FROM lockstep.nodes WHERE state = 'up'");
            }

            cluster.execute("ALTER SYSTEM SET drain_node = 2");
            waitUntil("SELECT hosted_roles = '' FROM lockstep.nodes WHERE node_id = 2");
            cluster.killNode(2);
            waitUntil("SELECT state = 'down' FROM lockstep.nodes WHERE node_id = 2");
            cluster.execute("ALTER SYSTEM SET remove_node = 2");

            // The added node must now be a full replacement, so the cluster tolerates one more failure.
            cluster.killNode(1);
            waitUntil("SELECT count(*) = 2 FROM lockstep.nodes WHERE state = 'up'");
            stopping = true;
            assertThat(traffic.get()).isPositive();
            Commands.runLockstep("verify", "--url", cluster.getUrl(0)).requireSuccess();
        } finally {
            addedNode.destroyForcibly().waitFor();
        }
    }

    private void createSchema() throws SQLException {
        cluster.execute(
                "CREATE TABLE accounts (id bigint PRIMARY KEY, weight bigint NOT NULL)",
                "CREATE TABLE events (id bigint PRIMARY KEY, account_id bigint NOT NULL REFERENCES accounts)",
                "SET lockstep.atomicity = 'per_key'",
                "INSERT INTO accounts SELECT n, 1 FROM generate_series(0, " + (ACCOUNT_COUNT - 1) + ") n",
                "CREATE MATERIALIZED VIEW history AS SELECT account_id, e.id, weight FROM events e JOIN accounts a ON a.id = account_id",
                "CREATE MATERIALIZED VIEW totals AS SELECT account_id, sum(weight) AS total FROM history GROUP BY 1");
    }

    /** Only a lost connection is retried; any other error or a wrong answer fails the test. */
    private long runCheckedTraffic() throws SQLException {
        while (!stopping) {
            try (Connection connection = DriverManager.getConnection(cluster.getJdbcUrl(0, 1));
                    Statement statement = connection.createStatement()) {
                statement.execute("SET lockstep.wait_timeout = '30s'");
                while (!stopping) {
                    writeAndCheck(statement, checkedWriteCount.get());
                    checkedWriteCount.incrementAndGet();
                }
            } catch (SQLException e) {
                if (!e.getSQLState().startsWith("08")) {
                    throw e;
                }
            }
        }
        return checkedWriteCount.get();
    }

    private static void writeAndCheck(Statement statement, long eventId) throws SQLException {
        long accountId = eventId % ACCOUNT_COUNT;
        statement.execute("INSERT INTO events VALUES (%d, %d) ON CONFLICT DO NOTHING".formatted(eventId, accountId));
        for (String query : List.of("SELECT total FROM totals", "SELECT count(*) FROM history")) {
            try (ResultSet rows = statement.executeQuery(query + " WHERE account_id = " + accountId)) {
                assertThat(rows.next() ? rows.getLong(1) : 0).as(query).isEqualTo(eventId / ACCOUNT_COUNT + 1);
            }
        }
    }

    private void waitForViewReplicaCount(int expectedPerView) throws Exception {
        waitUntil("SELECT count(*) = " + 2 * expectedPerView + " FROM lockstep.view_positions WHERE shard_id = 0");
    }

    /** Waits until {@code condition} is true and the client has checked further writes. */
    private void waitUntil(String condition) throws Exception {
        Stopwatch stopwatch = Stopwatch.createStarted();
        long requiredWriteCount = checkedWriteCount.get() + 20;
        while (!evaluateCondition(condition) || checkedWriteCount.get() < requiredWriteCount) {
            if (traffic.isDone()) {
                throw new AssertionError("the client failed during: " + condition, traffic.exceptionNow());
            }
            assertThat(stopwatch.elapsed()).as(condition).isLessThan(Duration.ofMinutes(2));
            Thread.sleep(200);
        }
    }

    private boolean evaluateCondition(String condition) throws SQLException {
        try (Connection connection = cluster.connect(0);
                ResultSet rows = connection.createStatement().executeQuery(condition)) {
            return rows.next() && rows.getBoolean(1);
        }
    }
}
