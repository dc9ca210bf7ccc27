package io.lockstep.testing.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import io.lockstep.testing.process.TestCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A shard that stalls between a commit and the next cut delays only the sessions that depend on that commit. */
class DelayedShardIT {
    /** These nodes are not controller voters. */
    private static final List<Integer> PAUSED_NODE_IDS = List.of(3, 4);

    private static final int VOTER_COUNT = 3;
    private static final int MAX_ATTEMPT_COUNT = 20;

    private long lastKey;

    @Test
    void delaysOnlyDependentSessions() throws Exception {
        try (TestCluster cluster = TestCluster.start(TestCluster.SESSION_READS, "--nodes=5")) {
            cluster.execute(
                    "CREATE TABLE products (product_id bigint PRIMARY KEY, name text NOT NULL)",
                    "CREATE TABLE orders (order_id bigint PRIMARY KEY, product_id bigint REFERENCES products)",
                    "CREATE MATERIALIZED VIEW product_pages AS SELECT product_id, name FROM products",
                    "CREATE MATERIALIZED VIEW order_pages AS SELECT order_id, name FROM orders LEFT JOIN products USING (product_id)");
            for (int attemptCount = 1; !checkStalledCommit(cluster, attemptCount % VOTER_COUNT); attemptCount++) {
                assertThat(attemptCount)
                        .as("attempts in which a cut preceded the pause")
                        .isLessThan(MAX_ATTEMPT_COUNT);
            }
        }
    }

    /**
     * A shard reports a commit faster than a signal can pause it, so the controller voter {@code voterId} is paused
     * meanwhile. Returns false if a cut covered the commit anyway, as it does when that voter was not the leader.
     */
    private boolean checkStalledCommit(TestCluster cluster, int voterId) throws SQLException {
        try (SqlSession seller = new SqlSession(cluster.connect((voterId + 1) % VOTER_COUNT));
                SqlSession buyer = new SqlSession(cluster.connect((voterId + 2) % VOTER_COUNT));
                SqlSession unrelated = new SqlSession(cluster.connect((voterId + 2) % VOTER_COUNT))) {
            unrelated.execute("SET lockstep.wait_timeout = '120s'");
            long productId = findKey(seller, "replica_node_ids LIKE '%3,4' AND leader_node_id >= 3");
            long orderId = findUnaffectedKey(seller);
            String insertOrder = "INSERT INTO orders VALUES (%d, %d)".formatted(orderId, productId);
            String selectProduct = "SELECT name FROM product_pages WHERE product_id = " + productId;

            try {
                cluster.sendSignal(voterId, "STOP");
                seller.execute("INSERT INTO products VALUES (%d, 'delayed')".formatted(productId));
                PAUSED_NODE_IDS.forEach(nodeId -> cluster.sendSignal(nodeId, "STOP"));
                writeAndReadProduct(unrelated);
                cluster.sendSignal(voterId, "CONT");
                if (!unrelated.query(selectProduct).isEmpty()) {
                    return false;
                }
                buyer.mergeToken(seller);
                buyer.execute("SET lockstep.wait_timeout = '2s'");
                Stopwatch stopwatch = Stopwatch.createStarted();
                buyer.assertFails("55P03", selectProduct, "shard");
                assertThat(stopwatch.elapsed()).isGreaterThan(Duration.ofSeconds(1));
                buyer.assertFails("55P03", insertOrder);

                writeAndReadProduct(unrelated);
                assertThat(unrelated.query(selectProduct)).isEmpty();
                assertThat(unrelated.query("SELECT * FROM order_pages")).isEmpty();
            } finally {
                cluster.sendSignal(voterId, "CONT");
                PAUSED_NODE_IDS.forEach(nodeId -> cluster.sendSignal(nodeId, "CONT"));
            }

            buyer.execute("SET lockstep.wait_timeout = '120s'");
            assertThat(buyer.query(selectProduct)).isEqualTo("delayed");
            buyer.execute(insertOrder);
            assertThat(buyer.query("SELECT * FROM order_pages")).isEqualTo(orderId + ",delayed");
            return true;
        }
    }

    private void writeAndReadProduct(SqlSession session) throws SQLException {
        long productId = findUnaffectedKey(session);
        session.execute("INSERT INTO products VALUES (%d, 'unrelated')".formatted(productId));
        assertThat(session.query("SELECT name FROM product_pages WHERE product_id = " + productId))
                .isEqualTo("unrelated");
    }

    private long findUnaffectedKey(SqlSession session) throws SQLException {
        return findKey(session, "replica_node_ids = '0,1,2'");
    }

    /** Returns an unused key on a shard whose row in {@code lockstep.shards} satisfies {@code condition}. */
    private long findKey(SqlSession session, String condition) throws SQLException {
        List<String> shardIds = Splitter.on(';')
                .omitEmptyStrings()
                .splitToList(session.query("SELECT shard_id FROM lockstep.shards WHERE " + condition));
        assertThat(shardIds).as("shards where %s", condition).isNotEmpty();
        do {
            lastKey++;
        } while (!shardIds.contains(session.query("SELECT lockstep.shard_of(" + lastKey + ")")));
        return lastKey;
    }
}
