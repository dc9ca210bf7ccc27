package io.lockstep.testing.limits;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The operators of many views would each hold a few copies of a wide row at the same time. */
class ManyWideViewsIT {
    private static final int VIEW_COUNT = 40;
    private static final int ROW_COUNT = 3;
    private static final int ROW_BYTES = 9_000_000;
    private static final String QUERY = """
            SELECT a.id, b.id AS other_id, length(a.body) + b.size AS total
            FROM (SELECT id, size, max(repeat('x', size)) AS body FROM documents GROUP BY 1, 2) a
            JOIN documents b ON b.size = a.size AND a.body > b.id::text""";

    /** Several partitions add exchanges, whose frames would be queued too. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void viewsCatchUpAndNodesStayUp(int projectorPartitions) throws Exception {
        try (SmallCluster cluster = SmallCluster.start()) {
            cluster.nodes().execute("ALTER SYSTEM SET projector_partitions = " + projectorPartitions);
            cluster.nodes().execute("CREATE TABLE documents (id int PRIMARY KEY, size int)");
            for (int index = 0; index < VIEW_COUNT; index++) {
                cluster.nodes().execute("CREATE MATERIALIZED VIEW pairs_" + index + " AS " + QUERY);
            }
            for (int id = 0; id < ROW_COUNT; id++) {
                cluster.nodes().execute("INSERT INTO documents VALUES (" + id + ", " + ROW_BYTES + ")");
            }

            for (int index = 0; index < VIEW_COUNT; index++) {
                assertThat(cluster.query(2, "SELECT count(*), min(total) FROM pairs_" + index))
                        .isEqualTo(ROW_COUNT * ROW_COUNT + "," + 2 * ROW_BYTES);
            }
            cluster.finishPhase("the maintenance of wide rows");
        }
    }
}
