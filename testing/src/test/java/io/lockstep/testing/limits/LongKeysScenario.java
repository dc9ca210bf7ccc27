package io.lockstep.testing.limits;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;

/** Index and lookup keys up to their size limit, which differ in their first or only in their last characters. */
final class LongKeysScenario implements ViewScenario {
    private static final int ROW_COUNT = SmallCluster.chooseSize(4, 80);

    @Override
    public List<String> createViews(SmallCluster cluster) throws SQLException {
        cluster.nodes()
                .execute(
                        "CREATE TABLE texts (id int PRIMARY KEY, body text, version int)",
                        "CREATE MATERIALIZED VIEW texts_by_body AS SELECT body, id, version FROM texts",
                        "CREATE MATERIALIZED VIEW text_totals AS SELECT id, total FROM texts JOIN (SELECT body, sum(version) AS total FROM texts GROUP BY body) t USING (body)");
        for (int id = 0; id < ROW_COUNT; id++) {
            cluster.nodes()
                    .execute(
                            "INSERT INTO texts VALUES (%d, %s, 0)".formatted(id, formatBody(id)),
                            "UPDATE texts SET version = id + 1 WHERE id = " + id);
        }
        return List.of("texts_by_body", "text_totals");
    }

    @Override
    public void checkViews(SmallCluster cluster) throws SQLException {
        for (int id = 0; id < ROW_COUNT; id++) {
            assertThat(cluster.query(id % 3, "SELECT version FROM texts_by_body WHERE body = " + formatBody(id)))
                    .isEqualTo(cluster.query(id % 3, "SELECT total FROM text_totals WHERE id = " + id))
                    .isEqualTo(Integer.toString(id + 1));
        }
        assertThat(cluster.query(0, "SELECT count(*) FROM texts_by_body")).isEqualTo(Integer.toString(ROW_COUNT));
    }

    private static String formatBody(int id) {
        return (id % 2 == 0 ? "%d || repeat('x', %d)" : "repeat('x', %2$d) || %1$d")
                .formatted(id, id == 1 || id == 3 || id % 4 == 0 ? 4_190_000 : 300_000);
    }
}
