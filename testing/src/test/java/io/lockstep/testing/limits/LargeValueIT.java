package io.lockstep.testing.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableMap;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Large values and transactions in every position of a view. */
class LargeValueIT extends LargeDataTestBase {
    private static final int MAX_VALUE_BYTES = (16 << 20) - 64;

    @Test
    void valuesFromConcurrentClientsPassThroughEveryOperator() throws Exception {
        Map<String, String> views = new LinkedHashMap<>();
        views.put("payload", "SELECT id, body FROM documents");
        views.put("lookup", "SELECT l.id, d.body FROM links l JOIN documents d ON d.k = l.k AND d.id = l.id");
        views.put("join_key", "SELECT a.id, b.id::text AS body FROM documents a JOIN documents b ON a.body = b.body");
        views.put("group_key", "SELECT count(*) AS id, body FROM documents GROUP BY body");
        views.put("distinct_row", "SELECT DISTINCT k AS id, body FROM documents");
        Map<String, String> sortingViews = ImmutableMap.of(
                "extremum", "SELECT count(*) AS id, max(body) AS body FROM documents",
                "distinct_argument", "SELECT count(DISTINCT body) AS id, '' AS body FROM documents",
                "sort_key", "SELECT id, body FROM documents ORDER BY body DESC LIMIT 2");
        views.putAll(sortingViews);
        for (Map.Entry<String, String> view : views.entrySet()) {
            cluster.nodes().execute("CREATE MATERIALIZED VIEW " + view.getKey() + " AS " + view.getValue());
        }

        insertConcurrently(0, SmallCluster.chooseSize(24, 650), 100_000);
        insertConcurrently(1000, SmallCluster.chooseSize(2, 16), 5_000_000);
        assertViewsEqualQueries(views);
        for (String view : sortingViews.keySet()) {
            cluster.nodes().execute("REFRESH MATERIALIZED VIEW " + view);
        }
        assertViewsEqualQueries(sortingViews);
        cluster.finishPhase("values of up to 5 MB");

        cluster.nodes().execute("DROP MATERIALIZED VIEW " + String.join(", ", sortingViews.keySet()));
        views.keySet().removeAll(sortingViews.keySet());
        insertConcurrently(2000, SmallCluster.chooseSize(1, 4), MAX_VALUE_BYTES);
        executeWithRetry(
                0, "UPDATE documents SET body = repeat('y', " + MAX_VALUE_BYTES + ") WHERE k = 2000 AND id = 2000");
        cluster.runLifecycle(
                () -> assertViewsEqualQueries(views), views.keySet().toArray(String[]::new));
        if (SmallCluster.IS_FULL_SIZE) {
            cluster.eraseNode(0);
            assertViewsEqualQueries(views);
            cluster.finishPhase("reads after the loss of a disk");
        }
    }

    @Test
    void concurrentTransactionsOfTheLargestSizeReachTheView() throws Exception {
        int transactionCount = SmallCluster.chooseSize(2, 12);
        cluster.nodes()
                .execute(
                        "CREATE MATERIALIZED VIEW sizes AS SELECT k, sum(length(body)) AS total FROM documents GROUP BY k");

        runConcurrently(
                transactionCount,
                k -> "INSERT INTO documents SELECT " + k + ", i, repeat('x', 1 << 20) FROM generate_series(1, 63) i");

        cluster.runLifecycle(
                () -> assertThat(cluster.query(0, "SELECT count(*), min(total), max(total) FROM sizes"))
                        .isEqualTo("%d,%d,%d", transactionCount, 63 << 20, 63 << 20),
                "sizes");
    }

    @Test
    void valueThatIsTooLargeToSortFailsOnlyItsViewsUntilItIsDeleted() throws Exception {
        cluster.nodes()
                .execute(
                        "INSERT INTO documents VALUES (1, 1, 'a')",
                        "CREATE MATERIALIZED VIEW extremum AS SELECT k, max(body) AS body FROM documents GROUP BY k",
                        "CREATE MATERIALIZED VIEW index_key AS SELECT body, k FROM documents",
                        "INSERT INTO documents VALUES (1, 2, repeat('x', " + MAX_VALUE_BYTES + "))");

        SmallCluster.ContentCheck refusals = () -> {
            assertThat(queryOrGetSqlState("SELECT length(body) FROM extremum WHERE k = 1"))
                    .isEqualTo("53200");
            assertThat(queryOrGetSqlState("SELECT k FROM index_key WHERE body >= 'a'"))
                    .isEqualTo("54000");
            assertThat(queryOrGetSqlState("SELECT k FROM index_key WHERE body = 'a'"))
                    .isEqualTo("1");
        };
        refusals.run();
        assertThatThrownBy(() -> cluster.nodes().execute("REFRESH MATERIALIZED VIEW extremum"))
                .hasMessageContaining("an argument of min or max");
        assertThat(cluster.query(
                        0,
                        "SELECT failure FROM lockstep.view_builds WHERE view_name = 'extremum' AND state = 'active'"))
                .contains("exceeds the limit");
        cluster.killAndRestartNodes();
        refusals.run();

        cluster.nodes().execute("DELETE FROM documents WHERE k = 1 AND id = 2");
        assertThat(cluster.query(0, "SELECT k FROM index_key WHERE body >= 'a'"))
                .isEqualTo("1");
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (queryOrGetSqlState("SELECT body FROM extremum WHERE k = 1").equals("53200")
                && stopwatch.elapsed().compareTo(RECOVERY_TIMEOUT) < 0) {
            Thread.sleep(100);
        }
        assertThat(cluster.query(0, "SELECT body FROM extremum WHERE k = 1")).isEqualTo("a");
        cluster.finishPhase("a refused value");
    }

    private String queryOrGetSqlState(String sql) {
        try {
            return cluster.query(0, sql);
        } catch (SQLException e) {
            return e.getSQLState();
        }
    }

    /** Derives the expected contents from the table's short columns, so that no query sorts or joins the values. */
    private void assertViewsEqualQueries(Map<String, String> views) throws SQLException {
        String summary = "SELECT count(*), sum(id), min(right(body, 4)), max(right(body, 4)) FROM ";
        String shortened =
                "(SELECT k, id, left(body, 1) || lpad(length(body)::text, 8) || right(body, 4) AS body FROM documents)";
        for (Map.Entry<String, String> view : views.entrySet()) {
            assertThat(cluster.query(0, summary + view.getKey()))
                    .as(view.getKey())
                    .isEqualTo(cluster.query(
                            1, "WITH documents AS " + shortened + summary + "(" + view.getValue() + ") q"));
        }
    }

    private void insertConcurrently(int firstId, int rowCount, int valueBytes) throws Exception {
        runConcurrently(
                rowCount,
                index ->
                        "INSERT INTO documents VALUES (%1$d, %1$d, repeat('x', %2$d) || '%1$04d'); INSERT INTO links VALUES (%1$d, %1$d)"
                                .formatted(firstId + index, valueBytes));
    }

    private void runConcurrently(int statementCount, IntFunction<String> statements) throws Exception {
        try (ExecutorService clients = Executors.newFixedThreadPool(8)) {
            List<Callable<Boolean>> tasks = IntStream.range(0, statementCount)
                    .<Callable<Boolean>>mapToObj(index -> () -> executeWithRetry(index % 3, statements.apply(index)))
                    .toList();
            for (Future<Boolean> result : clients.invokeAll(tasks)) {
                result.get();
            }
        }
    }
}
