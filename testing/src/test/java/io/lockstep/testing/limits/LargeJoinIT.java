package io.lockstep.testing.limits;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Joins and groups of very many rows under one key. */
class LargeJoinIT extends LargeDataTestBase {
    @Test
    void shardKeyJoinKeyAndGroupHoldMillionsOfRows() throws Exception {
        int batchRowCount = SmallCluster.chooseSize(50_000, 250_000);
        int rowCount = SmallCluster.chooseSize(batchRowCount, 10_000_000);
        cluster.nodes()
                .execute(
                        "INSERT INTO links VALUES (1, 1)",
                        "CREATE MATERIALIZED VIEW large_key AS SELECT d.k, count(*), sum(l.k), max(d.id) FROM documents d JOIN links l ON l.id = d.k GROUP BY d.k");
        for (int id = 0; id < rowCount; id += batchRowCount) {
            executeWithRetry(
                    0,
                    "INSERT INTO documents SELECT 1, i FROM generate_series(%d, %d) i"
                            .formatted(id + 1, id + batchRowCount));
        }
        executeWithRetry(0, "UPDATE links SET k = 2 WHERE id = 1");

        cluster.runLifecycle(
                () -> assertThat(cluster.query(0, "SELECT * FROM large_key WHERE k = 1"))
                        .isEqualTo("1,%d,%d,%d", rowCount, 2 * rowCount, rowCount),
                "large_key");
    }

    @Test
    void viewRecoversOnceAnExplodingJoinIsCorrected() throws Exception {
        cluster.nodes()
                .execute(
                        "INSERT INTO documents SELECT 1, i, i::text FROM generate_series(1, 100000) i",
                        "CREATE MATERIALIZED VIEW pairs AS SELECT a.k, count(*), sum(a.id - b.id) FROM documents a JOIN documents b USING (body) GROUP BY a.k",
                        "UPDATE documents SET body = 'equal' WHERE k = 1");
        Thread.sleep(Duration.ofSeconds(SmallCluster.chooseSize(1, 10)));
        cluster.finishPhase("a join of 10 billion rows");
        cluster.killAndRestartNodes();
        cluster.nodes()
                .execute(
                        "UPDATE documents SET body = (id / 100000 + id)::text WHERE k = 1",
                        "INSERT INTO documents VALUES (1, 0, '1')");

        cluster.runLifecycle(
                () -> assertThat(cluster.query(0, "SELECT * FROM pairs WHERE k = 1"))
                        .isEqualTo("1,100003,0"),
                "pairs");
    }
}
