package io.lockstep.testing.limits;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Deletes the rows of one index key in order, while read-only transactions keep a cut from before the first deletion. */
final class OpenSnapshotScenario implements ViewScenario {
    private static final int BATCH_ROW_COUNT = 1000;
    /** At the full size, the deletions end just before the limit of one hour on the age of a cut. */
    private static final int BATCH_COUNT = SmallCluster.chooseSize(20, 3500);

    private static final Duration BATCH_INTERVAL = Duration.ofMillis(SmallCluster.chooseSize(100, 1000));
    private static final int BATCHES_PER_CHECK = SmallCluster.chooseSize(10, 50);
    private static final long ROW_COUNT = (long) BATCH_ROW_COUNT * (BATCH_COUNT + 1);

    @Override
    public List<String> createViews(SmallCluster cluster) throws SQLException {
        cluster.nodes()
                .execute(
                        "CREATE TABLE jobs (batch bigint, id bigint, queue bigint, payload text, PRIMARY KEY (batch, id))",
                        "SET lockstep.atomicity = 'per_key'",
                        "INSERT INTO jobs SELECT i / %d, i, 1, md5(i::text) FROM generate_series(0, %d) i"
                                .formatted(BATCH_ROW_COUNT, ROW_COUNT - 1),
                        "CREATE MATERIALIZED VIEW job_queue AS SELECT queue, id, payload FROM jobs",
                        "CREATE INDEX ON job_queue (queue, id)");
        try (Snapshot view = new Snapshot(cluster.nodes().connect(1), "job_queue");
                Snapshot table = new Snapshot(cluster.nodes().connect(2), "jobs")) {
            deleteBatches(cluster, List.of(view, table));
            view.checkRestOfCursor();
            table.checkRestOfCursor();
        }
        return List.of("job_queue");
    }

    @Override
    public void checkViews(SmallCluster cluster) throws SQLException {
        assertThat(cluster.query(1, "SELECT count(*), min(id) FROM job_queue WHERE queue = 1"))
                .isEqualTo(BATCH_ROW_COUNT + "," + (ROW_COUNT - BATCH_ROW_COUNT));
    }

    private static void deleteBatches(SmallCluster cluster, List<Snapshot> snapshots) throws SQLException {
        long startNanos = System.nanoTime();
        try (Connection connection = cluster.nodes().connect(0);
                Statement statement = connection.createStatement()) {
            for (long batch = 0; batch < BATCH_COUNT; batch++) {
                LockSupport.parkNanos(startNanos + batch * BATCH_INTERVAL.toNanos() - System.nanoTime());
                assertThat(statement.executeUpdate("DELETE FROM jobs WHERE batch = " + batch))
                        .isEqualTo(BATCH_ROW_COUNT);
                if ((batch + 1) % BATCHES_PER_CHECK == 0) {
                    assertThat(cluster.query(1, "SELECT id FROM job_queue WHERE queue = 1 ORDER BY id LIMIT 1"))
                            .isEqualTo(Long.toString((batch + 1) * BATCH_ROW_COUNT));
                    for (Snapshot snapshot : snapshots) {
                        snapshot.checkRowsAndAdvanceCursor();
                    }
                }
            }
        }
    }

    /** A read-only transaction with a cursor over all rows of a relation. */
    private static final class Snapshot implements AutoCloseable {
        private final Connection connection;
        private final Statement statement;
        private final String relation;
        private final BitSet fetchedIds = new BitSet();
        private long fetchedRowCount;

        Snapshot(Connection connection, String relation) throws SQLException {
            this.connection = connection;
            this.relation = relation;
            statement = connection.createStatement();
            statement.execute("SET lockstep.read_consistency = 'latest'; SET lockstep.wait_timeout = '10min'");
            statement.execute("BEGIN READ ONLY");
            statement.execute("DECLARE ids CURSOR FOR SELECT id FROM " + relation);
            checkRowsAndAdvanceCursor();
        }

        void checkRowsAndAdvanceCursor() throws SQLException {
            try (ResultSet result = statement.executeQuery("SELECT count(*), sum(id) FROM " + relation)) {
                assertThat(result.next()).isTrue();
                assertThat(List.of(result.getLong(1), result.getLong(2)))
                        .as(relation)
                        .containsExactly(ROW_COUNT, ROW_COUNT * (ROW_COUNT - 1) / 2);
            }
            fetchIds("FETCH " + BATCH_ROW_COUNT + " FROM ids");
        }

        void checkRestOfCursor() throws SQLException {
            for (long previousCount = -1; previousCount < fetchedRowCount; ) {
                previousCount = fetchedRowCount;
                fetchIds("FETCH 100000 FROM ids");
            }
            assertThat(fetchedRowCount).as(relation).isEqualTo(ROW_COUNT);
            assertThat(fetchedIds.nextClearBit(0)).as(relation).isEqualTo(ROW_COUNT);
        }

        @Override
        public void close() throws SQLException {
            connection.close();
        }

        private void fetchIds(String fetchSql) throws SQLException {
            try (ResultSet rows = statement.executeQuery(fetchSql)) {
                for (; rows.next(); fetchedRowCount++) {
                    fetchedIds.set(rows.getInt(1));
                }
            }
        }
    }
}
