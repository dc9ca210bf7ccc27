package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.simulation.SeedRunner;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares indexes that are sorted, filtered or aggregated by joined columns with their queries, while groups grow and shrink. */
class JoinedColumnLayoutSimulationTest {
    /** A replica stores such a row in overflow blocks. */
    private static final int WIDE_ROW_BYTES = 9000;

    private static final String GROUPED = "Sort keys from lookups";
    private static final String FILTERED = "Filter on lookups";
    private static final String AGGREGATED = "Aggregates over lookups";
    private static final String ORDERS = " FROM orders o JOIN products p USING (product_id)";

    /** The view has the columns (a, b, c, id), of which only the last is unique. {@code layout} is a part of its EXPLAIN. */
    private record View(String layout, String query, String... keys) {}

    private static final ImmutableList<View> VIEWS = ImmutableList.of(
            new View(GROUPED, "SELECT o.seller, p.price, p.label, o.id" + ORDERS, "a", "b DESC", "id DESC"),
            new View(GROUPED, "SELECT o.seller, p.price, o.note, o.id" + ORDERS, "a", "b", "id"),
            new View(GROUPED, "SELECT p.seller, p.price, o.quantity, o.id" + ORDERS, "a DESC", "b", "c DESC", "id"),
            new View(GROUPED, "SELECT o.seller, o.quantity, p.price * o.quantity, o.id" + ORDERS, "a", "b", "c", "id"),
            new View(
                    GROUPED,
                    "SELECT o.seller, p.price / 2.0, length(p.label), o.id FROM orders o LEFT JOIN products p USING (product_id)",
                    "a",
                    "b NULLS FIRST",
                    "c DESC",
                    "id"),
            new View(
                    GROUPED,
                    "SELECT o.seller, p.price + s.fee, s.fee, o.id" + ORDERS + " JOIN sellers s ON s.seller = p.seller",
                    "a",
                    "b",
                    "id"),
            new View(
                    GROUPED,
                    "SELECT o.seller, t.units, p.label, o.id" + ORDERS + " LEFT JOIN sales t USING (product_id)",
                    "a",
                    "b DESC",
                    "id"),
            new View(
                    FILTERED,
                    "SELECT o.seller, p.price, 12 / (p.price - o.quantity), o.id" + ORDERS
                            + " WHERE p.price > o.quantity",
                    "a",
                    "id"),
            new View(
                    FILTERED,
                    "SELECT o.seller, s.fee, p.label, o.id" + ORDERS
                            + " JOIN sellers s ON s.seller = o.seller WHERE p.price * o.quantity > s.fee AND p.seller <> o.seller",
                    "a",
                    "id DESC"),
            new View(
                    FILTERED,
                    "SELECT o.seller, o.quantity, p.price, o.id FROM orders o LEFT JOIN products p USING (product_id) WHERE p.price IS NULL OR p.price < o.quantity",
                    "a",
                    "b",
                    "id"),
            new View(
                    FILTERED, "SELECT o.seller, p.price, o.note, o.id" + ORDERS + " WHERE p.price > 0", "a", "id DESC"),
            new View(
                    FILTERED,
                    "SELECT o.seller, 12 / p.price, p.label, o.id" + ORDERS + " WHERE p.price > 0",
                    "a",
                    "b",
                    "id"),
            new View(
                    FILTERED,
                    "SELECT o.seller, p.price, o.note, o.id" + ORDERS + " WHERE p.price <> o.quantity",
                    "a",
                    "b DESC",
                    "id"),
            new View(FILTERED, "SELECT seller, share, label, id FROM shares WHERE share > 3 OR label = ''", "a", "id"),
            new View(
                    FILTERED,
                    "SELECT seller, 24 / (share - 4), label, id FROM shares WHERE share <> 4",
                    "a",
                    "b",
                    "id"),
            new View(GROUPED, "SELECT o.bucket, p.price, o.note, o.id" + ORDERS, "a", "b DESC", "id"),
            new View(GROUPED, "SELECT o.seller, p.price * o.id, o.note, o.id" + ORDERS, "a", "b", "id"),
            new View(
                    GROUPED,
                    "SELECT o.seller, o.quantity * m.fee, o.note, o.id FROM orders o, (SELECT max(fee) AS fee FROM sellers) m",
                    "a",
                    "b",
                    "id"),
            new View(
                    AGGREGATED,
                    "SELECT o.seller, sum(o.quantity * p.price), max(o.note), o.bucket" + ORDERS + " GROUP BY 1, 4",
                    "a",
                    "id DESC"),
            new View(
                    AGGREGATED,
                    "SELECT o.seller, avg(p.price) FILTER (WHERE o.id > 50), count(DISTINCT p.label), o.bucket" + ORDERS
                            + " WHERE p.price >= o.quantity GROUP BY 1, 4 HAVING count(*) < 3",
                    "id",
                    "a"),
            new View(
                    AGGREGATED,
                    "SELECT o.seller, jsonb_agg(p.price ORDER BY o.id DESC), string_agg(p.label, '-' ORDER BY o.id), o.bucket"
                            + " FROM orders o LEFT JOIN products p USING (product_id) GROUP BY 1, 4",
                    "a DESC",
                    "id"),
            new View(
                    AGGREGATED,
                    "SELECT t.seller, t.total + s.fee, t.lowest, t.bucket FROM totals t JOIN sellers s USING (seller)",
                    "a",
                    "id"));

    private Simulation simulation;
    private SimulatedCluster cluster;
    private ScriptedSession session;

    @Test
    void pagesEqualTheirQueries() {
        SeedRunner.runSeeds(3, seed -> new JoinedColumnLayoutSimulationTest().comparePages(seed));
    }

    @Test
    void repricingRewritesNoOrder() {
        startCluster(1, 1, ClusterSettings.AUTOMATIC, TuningConfig.DEFAULT);
        session.execute("INSERT INTO products VALUES (1, 1, 5, 'x')");
        session.execute("INSERT INTO orders SELECT i, 1, 1, 1 FROM generate_series(1, 3000) i");
        session.execute("INSERT INTO orders SELECT i, 2 + i % 100, 2, 1 FROM generate_series(3001, 6000) i");
        session.execute("INSERT INTO products VALUES (2, 1, 5, 'y')");
        createView(
                "sorted",
                new View(
                        GROUPED,
                        "SELECT o.seller, p.price, p.label, o.id" + ORDERS + " WHERE o.seller = 1",
                        "a",
                        "b DESC",
                        "id DESC"));
        createView(
                "filtered",
                new View(
                        FILTERED,
                        "SELECT o.seller, p.price, p.label, o.id" + ORDERS
                                + " WHERE p.price > o.quantity AND o.seller > 1",
                        "a",
                        "id"));
        createView("spread", new View(GROUPED, "SELECT o.seller, p.price, p.label, o.id" + ORDERS, "a", "b", "id"));
        createView(
                "drops",
                new View(
                        FILTERED,
                        "SELECT o.seller, p.price, p.label, o.id" + ORDERS + " WHERE p.price < o.quantity",
                        "a",
                        "id"));
        createView(
                "totals",
                new View(
                        AGGREGATED,
                        "SELECT o.seller, sum(p.price), count(*), min(o.id)" + ORDERS + " GROUP BY 1",
                        "a"));
        simulation.runFor(Duration.ofSeconds(15));
        var throttle = new FrameThrottle(simulation, /* nanosPerChange= */ 0);
        simulation.network().setInterceptor(throttle);

        session.execute("UPDATE products SET price = 0");

        assertThat(session.execute("SELECT b, id FROM sorted WHERE a = 1 ORDER BY b DESC, id DESC LIMIT 1"))
                .isEqualTo("0,3000");
        assertThat(session.execute("SELECT count(*) FROM filtered")).isEqualTo("0");
        assertThat(session.execute("SELECT count(*), max(b) FROM spread")).isEqualTo("6000,0");
        assertThat(session.execute("SELECT count(*) FROM drops")).isEqualTo("6000");
        assertThat(session.execute("SELECT count(*), max(b), sum(c) FROM totals"))
                .isEqualTo("101,0,6000");
        assertThat(IntStream.range(0, 3).mapToLong(throttle::getChangeCount).sum())
                .isBetween(1L, 100L);
    }

    @Test
    void repricingRewritesOnlyTheRowsOfALargeKeyWhoseFilterChanges() {
        startCluster(1, 1, 1024, TuningConfig.DEFAULT);
        session.execute("INSERT INTO products VALUES (1, 1, 900, 'x')");
        session.execute("INSERT INTO orders SELECT i, 1, 1, i FROM generate_series(1, 1000) i");
        String query = "SELECT o.seller, p.price, o.quantity, o.id" + ORDERS + " WHERE p.price > o.quantity";
        createView("drops", new View(FILTERED, query, "a", "id"));
        simulation.runFor(Duration.ofSeconds(15));
        var throttle = new FrameThrottle(simulation, /* nanosPerChange= */ 0);
        simulation.network().setInterceptor(throttle);

        session.execute("UPDATE products SET price = 890");

        assertThat(session.execute("SELECT count(*), max(b) FROM drops")).isEqualTo("889,890");
        assertThat(IntStream.range(0, 3)
                        .mapToLong(throttle::getChangeCount)
                        .max()
                        .orElseThrow())
                .as("ten rows and the lookup")
                .isEqualTo(11);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 100})
    @Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void pageAdvancesAlthoughItsGroupsUseUpItsWorkBudget(int groupSize) {
        startCluster(1, 1, ClusterSettings.AUTOMATIC, TuningConfig.DEFAULT);
        session.execute("INSERT INTO products VALUES (1, 1, 5, 'x')");
        session.execute(
                "INSERT INTO orders SELECT i, 1, 1, 1, '', i / %d FROM generate_series(1, 600) i".formatted(groupSize));
        String query =
                "SELECT o.seller, jsonb_agg(jsonb_build_object('a', p.label, 'b', p.price) ORDER BY o.id), 0, o.bucket"
                        + ORDERS + " GROUP BY 1, 4";
        createView("documents", new View(AGGREGATED, query, "a", "id"));

        assertThat(session.execute("SELECT * FROM documents WHERE a = 1 ORDER BY id"))
                .isEqualTo(session.execute(query + " ORDER BY 4"));
    }

    @Test
    void cursorKeepsItsRowsWhileTheirKeyBecomesSmall() {
        startCluster(1, 2, ClusterSettings.AUTOMATIC, TuningConfig.DEFAULT);
        session.execute("INSERT INTO products VALUES (1, 1, 5, 'x'), (2, 1, 3, 'y')");
        session.execute(
                "INSERT INTO orders SELECT i, 1, 1 + i % 2, 1, repeat('n', 500) FROM generate_series(1, 3000) i");
        String query = "SELECT o.seller, p.price, o.note, o.id" + ORDERS;
        createView("sorted", new View(GROUPED, query, "a", "b", "id"));
        String expected = session.execute("SELECT p.price, o.id, o.note" + ORDERS + " ORDER BY 1, 2");
        session.execute(
                "BEGIN READ ONLY", "DECLARE page CURSOR FOR SELECT b, id, c FROM sorted WHERE a = 1 ORDER BY b, id");
        String firstRows = session.execute("FETCH 10 FROM page");

        var writer = new ScriptedSession(cluster, 1);
        writer.execute("DELETE FROM orders WHERE id > 100", "UPDATE products SET price = 9 WHERE product_id = 2");

        assertThat(writer.execute("SELECT b, id FROM sorted WHERE a = 1 ORDER BY b, id LIMIT 1"))
                .isEqualTo("5,2");
        assertThat(firstRows + ";" + session.execute("FETCH ALL FROM page")).isEqualTo(expected);
    }

    private void comparePages(long seed) {
        startCluster(
                seed,
                (int) (1 + seed % 3),
                1024,
                seed % 2 == 0
                        ? TuningConfig.DEFAULT
                        : TuningConfig.fromSeed(seed).withOutputRetentionBytes(1 << 30));
        session.execute(
                "CREATE MATERIALIZED VIEW sales AS SELECT product_id, sum(quantity) % 3 AS units FROM orders GROUP BY 1");
        session.execute(
                "CREATE MATERIALIZED VIEW totals AS SELECT o.seller, o.bucket, sum(p.price::int) AS total, min(p.price) AS lowest"
                        + ORDERS + " GROUP BY 1, 2");
        session.execute(
                "CREATE MATERIALIZED VIEW shares AS SELECT o.seller, 12 / (p.price - o.quantity) AS share, p.label, o.id"
                        + ORDERS + " WHERE p.price > o.quantity");
        changeRows(150);
        IntStream.range(0, VIEWS.size()).forEach(i -> createView("v" + i, VIEWS.get(i)));
        int nonEmptyCount = 0;
        for (int step = 0; step < 8; step++) {
            changeRows(25);
            session.execute("DELETE FROM orders WHERE id % 4 = " + step + " AND product_id = " + drawSkewed(6));
            for (int i = 0; i < VIEWS.size(); i++) {
                for (int read = 0; read < 8; read++) {
                    String clauses = drawClauses(VIEWS.get(i));
                    String expected =
                            session.execute("SELECT * FROM (" + VIEWS.get(i).query() + ") v (a, b, c, id)" + clauses);
                    assertThat(session.execute("SELECT * FROM v" + i + clauses))
                            .as("v%s%s", i, clauses)
                            .isEqualTo(expected);
                    nonEmptyCount += expected.isEmpty() ? 0 : 1;
                }
            }
        }
        assertThat(nonEmptyCount).isGreaterThan(8 * 8 * VIEWS.size() / 3);
        for (int i = 0; i < VIEWS.size(); i++) {
            assertThat(session.execute("SELECT lockstep.verify('v" + i + "') ->> 'mismatch_count'"))
                    .isEqualTo("0");
        }
    }

    private void startCluster(long seed, int partitionCount, int budgetRows, TuningConfig tuning) {
        simulation = new Simulation(seed);
        cluster = new SimulatedCluster(
                simulation,
                3,
                new ClusterSettings(3, 3, partitionCount, 0, partitionCount, 2, 300)
                        .withSetting("fan_out_budget_rows", budgetRows));
        cluster.setTuning(tuning);
        cluster.startNodesAndWait();
        session = new ScriptedSession(cluster, 0);
        session.execute(
                "SET lockstep.atomicity = 'per_key'",
                "CREATE TABLE sellers (seller bigint PRIMARY KEY, fee bigint)",
                "CREATE TABLE products (product_id bigint PRIMARY KEY, seller bigint, price bigint, label text)",
                "CREATE TABLE orders (id bigint PRIMARY KEY, seller bigint, product_id bigint, quantity bigint, note text, bucket bigint)");
    }

    private void createView(String name, View view) {
        session.execute(
                "CREATE MATERIALIZED VIEW " + name + " (a, b, c, id) AS " + view.query(),
                "CREATE INDEX ON " + name + " (" + String.join(", ", view.keys()) + ")");
        assertThat(session.execute("EXPLAIN SELECT * FROM " + name))
                .as("%s", view.query())
                .contains(view.layout());
    }

    private void changeRows(int changeCount) {
        for (int i = 0; i < changeCount; i++) {
            int kind = simulation.random().nextInt(20);
            if (kind == 0) {
                session.execute("DELETE FROM products WHERE product_id = " + drawSkewed(6));
            } else if (kind < 3) {
                session.execute(
                        "INSERT INTO sellers VALUES (%d, %s) ON CONFLICT (seller) DO UPDATE SET fee = excluded.fee"
                                .formatted(simulation.random().nextInt(3), drawSkewed(4)));
            } else if (kind < 7) {
                session.execute(
                        """
                        INSERT INTO products VALUES (%d, %s, %s, repeat('x', %s)) ON CONFLICT (product_id)
                        DO UPDATE SET seller = excluded.seller, price = excluded.price, label = excluded.label
                        """.formatted(simulation.random().nextInt(6), drawSkewed(3), drawValue(4), drawValue(3)));
            } else {
                session.execute("""
                        INSERT INTO orders VALUES (%d, %s, %s, %s, repeat('n', %d), %1$d %% 25) ON CONFLICT (id)
                        DO UPDATE SET seller = excluded.seller, product_id = excluded.product_id, quantity = excluded.quantity
                        """.formatted(
                                simulation.random().nextInt(300),
                                drawSkewed(3),
                                drawSkewed(6),
                                drawSkewed(3),
                                simulation.drawBoolean(0.1) ? WIDE_ROW_BYTES : 1));
            }
        }
    }

    /** Returns equalities on some leading keys, a range on the next, and the index order or its reverse. */
    private String drawClauses(View view) {
        int equalityCount = simulation.random().nextInt(view.keys().length);
        boolean isReverse = simulation.random().nextBoolean();
        List<String> conditions = new ArrayList<>(List.of("true"));
        List<String> order = new ArrayList<>();
        for (int i = 0; i < view.keys().length; i++) {
            String key = view.keys()[i];
            String column = Splitter.on(' ').splitToList(key).getFirst();
            int bound = column.equals("id")
                    ? simulation.random().nextInt(300)
                    : simulation.random().nextInt(i == 0 ? 2 : 3);
            if (i < equalityCount) {
                conditions.add(column + " = " + bound);
            } else if (i == equalityCount && simulation.drawBoolean(0.7)) {
                conditions.add(column + simulation.drawElement(List.of(" < ", " <= ", " > ", " >= ")) + bound);
            }
            boolean isDescending = key.endsWith("DESC");
            boolean areNullsFirst = isDescending || key.endsWith("FIRST");
            order.add(column
                    + (isDescending == isReverse ? "" : " DESC")
                    + (areNullsFirst == isReverse ? " NULLS LAST" : " NULLS FIRST"));
        }
        return " WHERE " + String.join(" AND ", conditions) + " ORDER BY " + String.join(", ", order)
                + simulation.drawElement(List.of("", " LIMIT 1", " LIMIT 7", " LIMIT 7", " LIMIT 40 OFFSET 2"));
    }

    private String drawValue(int bound) {
        return simulation.drawBoolean(0.1)
                ? "NULL"
                : Integer.toString(simulation.random().nextInt(bound));
    }

    private String drawSkewed(int bound) {
        return drawValue(1 + simulation.random().nextInt(bound));
    }
}
