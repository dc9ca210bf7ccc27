package io.lockstep.testing.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.lockstep.testing.process.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

@Timeout(120)
class ChangeFeedIT {
    private static TestCluster cluster;
    private Connection writer;

    /** A subscriber that applies a cut to its copy of the relation when the progress row arrives. */
    private static final class FeedReader implements AutoCloseable {
        private final Connection connection;
        private final CopyOut copy;
        private long completedCut = -1;

        FeedReader(int nodeId, String source) throws SQLException {
            connection = cluster.connect(nodeId);
            DatabasePair.executeOn(connection, "SET lockstep.read_consistency = 'latest'");
            copy = connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (SUBSCRIBE " + source + ") TO STDOUT (FORMAT csv)");
        }

        /** Returns the change in multiplicity of each row, up to the next progress row. */
        Map<String, Integer> readCut() throws SQLException {
            Map<String, Integer> changes = new HashMap<>();
            while (true) {
                List<String> fields =
                        Splitter.on(',').limit(3).splitToList(new String(copy.readFromCopy(), UTF_8).strip());
                assertThat(Long.parseLong(fields.getFirst())).isGreaterThanOrEqualTo(completedCut);
                if (fields.get(1).equals("0")) {
                    completedCut = Long.parseLong(fields.getFirst());
                    return changes;
                }
                assertThat(changes.put("(" + fields.get(2) + ")", Integer.parseInt(fields.get(1))))
                        .as("repeated row %s", fields)
                        .isNull();
            }
        }

        Map<String, Integer> readNextChanges() throws SQLException {
            Map<String, Integer> changes = readCut();
            return changes.isEmpty() ? readNextChanges() : changes;
        }

        @Override
        public void close() throws SQLException {
            connection.abort(Runnable::run);
        }
    }

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start("--shards", "8", "--projector-partitions", "2", "--view-partitions", "2");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void createSchema() throws SQLException {
        writer = cluster.connect(0);
        execute("DROP TABLE IF EXISTS prices, stock CASCADE");
        execute("CREATE TABLE prices (item bigint PRIMARY KEY, price bigint)");
        execute("CREATE TABLE stock (item bigint PRIMARY KEY, quantity bigint)");
        execute(
                "CREATE MATERIALIZED VIEW worth AS SELECT item, price * quantity AS total FROM stock JOIN prices USING (item)");
        writeItem(1, 5, 2);
    }

    @AfterEach
    void disconnect() throws SQLException {
        writer.close();
    }

    @Test
    void snapshotIsFollowedByTheNetChangeOfEachCut() throws SQLException {
        try (var feed = new FeedReader(1, "worth")) {
            assertThat(feed.readCut()).isEqualTo(Map.of("(1,10)", 1));
            execute("REFRESH MATERIALIZED VIEW worth");
            writeItem(1, 6, 3);
            assertThat(feed.readNextChanges()).isEqualTo(Map.of("(1,10)", -1, "(1,18)", 1));
        }
    }

    @Test
    void resumingOnAnotherNodeDeliversEachChangeOnce() throws Exception {
        Multiset<String> rows = HashMultiset.create();
        long completedCut;
        try (var feed = new FeedReader(1, "worth")) {
            applyChanges(feed.readCut(), rows);
            for (int i = 0; i < 100; i++) {
                writeItem(i % 10, i, 3);
            }
            applyChanges(feed.readNextChanges(), rows);
            completedCut = feed.completedCut;
            cluster.killNode(1);
        }
        cluster.startStoppedNodes();
        try (var feed = new FeedReader(2, "worth AFTER " + completedCut)) {
            writeItem(99, 1, 1);
            while (!rows.contains("(99,1)")) {
                applyChanges(feed.readCut(), rows);
            }
        }
        assertThat(rows).containsExactlyInAnyOrderElementsOf(DatabasePair.queryRows(writer, "SELECT * FROM worth"));
    }

    @Test
    void negativeCutIsRefused() {
        assertThatThrownBy(() -> {
                    try (var feed = new FeedReader(0, "stock AFTER -1")) {
                        feed.readCut();
                    }
                })
                .hasMessageContaining("cut -1 does not exist");
    }

    @Test
    void truncateEndsTheFeedAndPreventsResumingAcrossIt() throws SQLException {
        try (var feed = new FeedReader(1, "stock")) {
            assertThat(feed.readCut()).isEqualTo(Map.of("(1,2)", 1));
            execute("TRUNCATE stock");
            assertThatThrownBy(feed::readNextChanges).hasMessageContaining("truncated");
            assertThatThrownBy(() -> {
                        try (var resumed = new FeedReader(0, "stock AFTER " + feed.completedCut)) {
                            resumed.readCut();
                        }
                    })
                    .hasMessageContaining("schema has changed");
        }
    }

    /** The feed would otherwise confirm later cuts, after which another relation could be resumed under its name. */
    @Test
    void renameEndsTheFeed() throws SQLException {
        execute("CREATE TABLE offers (id int PRIMARY KEY)");
        try (var feed = new FeedReader(1, "offers")) {
            assertThat(feed.readCut()).isEmpty();
            execute("ALTER TABLE offers RENAME TO old_offers");
            execute("INSERT INTO old_offers VALUES (1)");

            assertThatThrownBy(feed::readNextChanges).hasMessageContaining("altered");
        }
    }

    private static void applyChanges(Map<String, Integer> changes, Multiset<String> rows) {
        changes.forEach((row, diff) -> rows.setCount(row, rows.count(row) + diff));
    }

    private void writeItem(int item, int price, int quantity) throws SQLException {
        execute("INSERT INTO prices VALUES (%d, %d) ON CONFLICT (item) DO UPDATE SET price = excluded.price;"
                        .formatted(item, price)
                + "INSERT INTO stock VALUES (%d, %d) ON CONFLICT (item) DO UPDATE SET quantity = excluded.quantity"
                        .formatted(item, quantity));
    }

    private void execute(String sql) throws SQLException {
        DatabasePair.executeOn(writer, sql);
    }
}
