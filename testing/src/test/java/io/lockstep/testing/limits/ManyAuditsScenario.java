package io.lockstep.testing.limits;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;

/** Many small views that all change with every write, and that {@code verify} audits one after another. */
final class ManyAuditsScenario implements ViewScenario {
    private static final int VIEW_COUNT = SmallCluster.chooseSize(11, 500);
    private static final int ROW_COUNT = SmallCluster.chooseSize(1000, 10_000);

    @Override
    public List<String> createViews(SmallCluster cluster) throws SQLException {
        cluster.nodes().execute("CREATE TABLE readings (batch int, id int, label text, PRIMARY KEY (batch, id))");
        cluster.nodes()
                .execute(IntStream.range(0, VIEW_COUNT)
                        .mapToObj(index ->
                                "CREATE MATERIALIZED VIEW shifted_%d AS SELECT id + %d AS id, label FROM readings"
                                        .formatted(index, index))
                        .toArray(String[]::new));
        cluster.nodes()
                .execute(
                        "SET lockstep.atomicity = 'per_key'",
                        "INSERT INTO readings SELECT i / 100, i, md5(i::text) FROM generate_series(1, " + ROW_COUNT
                                + ") i");
        return List.of("shifted_0");
    }

    @Override
    public void checkViews(SmallCluster cluster) throws SQLException {
        for (int index = 0; index < VIEW_COUNT; index += 10) {
            assertThat(cluster.query(index % 3, "SELECT count(*), max(id) FROM shifted_" + index))
                    .isEqualTo(ROW_COUNT + "," + (ROW_COUNT + index));
        }
    }
}
