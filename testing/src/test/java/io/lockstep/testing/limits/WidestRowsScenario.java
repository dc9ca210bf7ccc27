package io.lockstep.testing.limits;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Rows just below the limit of 16 MiB in a spine and in a lookup table, updated at their end and read concurrently. */
final class WidestRowsScenario implements ViewScenario {
    private static final int BODY_BYTES = (16 << 20) - 100;
    private static final int FILE_COUNT = SmallCluster.chooseSize(2, 12);
    private static final int READER_COUNT = SmallCluster.chooseSize(3, 6);

    @Override
    public List<String> createViews(SmallCluster cluster) throws SQLException {
        cluster.nodes()
                .execute(
                        "CREATE TABLE files (id int PRIMARY KEY, body text, version int)",
                        "CREATE TABLE shares (id int PRIMARY KEY, file_id int)",
                        "CREATE MATERIALIZED VIEW file_page AS SELECT id, body, version FROM files",
                        "CREATE MATERIALIZED VIEW share_page AS SELECT s.id, body, version FROM shares s JOIN files f ON f.id = file_id");
        for (int id = 0; id < FILE_COUNT; id++) {
            cluster.nodes()
                    .execute(
                            "INSERT INTO files VALUES (%d, repeat('%c', %d), 1)".formatted(id, 'a' + id, BODY_BYTES),
                            "INSERT INTO shares VALUES (%d, %d)".formatted(id, id),
                            "UPDATE files SET version = 2 WHERE id = " + id);
        }
        return List.of("file_page", "share_page");
    }

    @Override
    public void checkViews(SmallCluster cluster) throws Exception {
        try (ExecutorService readers = Executors.newFixedThreadPool(READER_COUNT)) {
            List<Future<Boolean>> results = new ArrayList<>();
            for (String view : List.of("file_page", "share_page")) {
                IntStream.range(0, FILE_COUNT)
                        .forEach(id -> results.add(readers.submit(() -> hasExpectedRow(cluster, view, id))));
            }
            for (Future<Boolean> result : results) {
                assertThat(result.get()).isTrue();
            }
        }
        assertThat(cluster.query(0, "SELECT sum(version) FROM share_page")).isEqualTo(Integer.toString(2 * FILE_COUNT));
    }

    private static boolean hasExpectedRow(SmallCluster cluster, String view, int id) throws SQLException {
        return cluster.query(id % 3, "SELECT body, version FROM " + view + " WHERE id = " + id)
                .equals(Character.toString('a' + id).repeat(BODY_BYTES) + ",2");
    }
}
