package io.lockstep.testing.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import io.lockstep.testing.process.TestCluster;
import io.lockstep.testing.process.TestPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Compares random views that sort, filter and aggregate by joined columns with PostgreSQL. The tables are skewed, and grow and
 * shrink across the default thresholds between the layouts. {@code -Dskewed.seeds=N} sets the number of seeds.
 */
class SkewedViewsIT {
    private static final int SEED_COUNT = Integer.getInteger("skewed.seeds", 1);
    private static final int VIEW_COUNT = 12;

    /** The rows of the orders after each step. The most popular product has 40% of them, and the largest key a third. */
    private static final ImmutableList<Integer> ORDER_COUNTS = ImmutableList.of(900, 3500, 26000, 4000, 1200, 7000);

    private static final ImmutableList<String> JOINED_VALUES = ImmutableList.of(
            "p.price",
            "p.price * o.quantity",
            "p.price - o.paid",
            "p.label",
            "p.price + s.fee",
            "coalesce(p.price, -1) + c.discount");
    private static final ImmutableList<String> FILTERS = ImmutableList.of(
            "true",
            "true",
            "o.paid > p.price * o.quantity",
            "p.price > 2",
            "p.price + c.discount <> o.quantity",
            "o.id % 10 <> 0 AND o.paid > p.price",
            "6 / o.quantity > 2 AND p.price > 1");
    private static final ImmutableList<String> AGGREGATES = ImmutableList.of(
            "count(%s)",
            "count(DISTINCT %s)", "min(%s)", "max(%s) FILTER (WHERE o.quantity > 1)", "array_agg(%s ORDER BY o.id)");

    /** The columns are (a, b, c, d), of which {@code keys} identify a row. */
    private record RandomView(String name, String keys) {}

    /** A view of every seed, with the line of EXPLAIN that names its layout. */
    private record FixedView(String query, String keys, String layout) {}

    private static final String PRICED_ORDERS = " FROM o JOIN p ON p.id = o.product";
    private static final ImmutableList<FixedView> FIXED_VIEWS = ImmutableList.of(
            new FixedView("SELECT customer, price - paid, label, o.id" + PRICED_ORDERS, "a, b, d", "Sort keys from"),
            new FixedView(
                    "SELECT customer, price, label, o.id" + PRICED_ORDERS + " WHERE paid > price AND 6 / quantity > 0",
                    "a, d DESC",
                    "Filter on lookups"),
            new FixedView(
                    "SELECT customer, sum(price), count(*), quantity % 3" + PRICED_ORDERS + " GROUP BY 1, 4",
                    "a, d",
                    "Aggregates over lookups"));

    /** The size of a set of {@code rows} that one of the {@link #FIXED_VIEWS} compares with {@code rowCount}. */
    private record Threshold(int rowCount, String rows) {}

    private static final String UNGROUPED_ORDERS =
            "(SELECT *, count(*) OVER (PARTITION BY customer, product, paid) n FROM o) t WHERE n < 32";
    private static final ImmutableList<Threshold> THRESHOLDS = ImmutableList.of(
            new Threshold(32, "o WHERE customer = 0 AND product = 0 AND paid = 2"),
            new Threshold(32, UNGROUPED_ORDERS + " AND product = 7"),
            new Threshold(1024, UNGROUPED_ORDERS + " AND customer = 0"),
            new Threshold(8192, "o WHERE customer = 0"),
            new Threshold(512, "o WHERE customer = 0 AND quantity = 2"));

    @Test
    void viewsEqualPostgres() throws Exception {
        try (TestCluster cluster =
                        TestCluster.start("--shards", "6", "--projector-partitions", "2", "--view-partitions", "2");
                TestPostgres postgres = TestPostgres.start()) {
            for (int seed = 1; seed <= SEED_COUNT; seed++) {
                try (DatabasePair databases = new DatabasePair(cluster, postgres, 0);
                        Connection connection = cluster.connect(0)) {
                    compareViews(databases, connection, new Choices(seed));
                }
            }
        }
    }

    private static void compareViews(DatabasePair databases, Connection connection, Choices choices)
            throws SQLException {
        databases.execute("CREATE TABLE s (id int PRIMARY KEY, fee int)");
        databases.execute("CREATE TABLE c (id int PRIMARY KEY, discount int)");
        databases.execute("CREATE TABLE p (id int PRIMARY KEY, seller int, price numeric(6,2), label text)");
        databases.execute(
                "CREATE TABLE o (id int PRIMARY KEY, customer int, product int, quantity int, paid numeric(6,2))");
        databases.execute("INSERT INTO s SELECT n, n FROM generate_series(0, 2) n");
        databases.execute("INSERT INTO c SELECT n, n % 3 FROM generate_series(0, 99) n");
        List<RandomView> views = new ArrayList<>();
        for (int i = 0; i < VIEW_COUNT; i++) {
            views.add(createView(databases, choices, "v" + i, i % 3 == 0));
        }
        for (FixedView fixed : FIXED_VIEWS) {
            views.add(createView(databases, "v" + views.size(), fixed.query, fixed.keys, ""));
            assertThat(DatabasePair.queryRows(connection, "EXPLAIN SELECT * FROM " + views.getLast().name))
                    .anyMatch(line -> line.contains(fixed.layout));
        }
        Map<Threshold, String> sidesByThreshold = new HashMap<>();
        int orderCount = 0;
        for (int targetCount : ORDER_COUNTS) {
            resizeOrders(databases, choices, orderCount, targetCount);
            orderCount = targetCount;
            changeJoinedRows(databases, choices);
            for (Threshold threshold : THRESHOLDS) {
                int matchCount = databases.assertSameRows(
                        "SELECT 1 FROM %s HAVING count(*) >= %d".formatted(threshold.rows, threshold.rowCount));
                sidesByThreshold.merge(threshold, matchCount == 0 ? "<" : ">", String::concat);
            }
            for (RandomView view : views) {
                databases.assertSameRows("SELECT * FROM " + view.name);
                for (int customer : List.of(0, 1, choices.drawInt(2, 99))) {
                    databases.assertSameRows("SELECT * FROM %s WHERE a = %d ORDER BY %s LIMIT 20 OFFSET %d"
                            .formatted(view.name, customer, view.keys, choices.drawInt(0, 1) * 50));
                }
            }
        }
        sidesByThreshold.forEach(
                (threshold, sides) -> assertThat(sides).as("%s", threshold).contains("<>", "><"));
        for (RandomView view : views) {
            assertThat(DatabasePair.queryRows(
                            connection, "SELECT lockstep.verify('" + view.name + "') ->> 'mismatch_count'"))
                    .as("%s", view)
                    .containsExactly("(0)");
        }
        databases.execute("DROP TABLE s, c, p, o CASCADE");
    }

    private static RandomView createView(DatabasePair databases, Choices choices, String name, boolean isAggregate)
            throws SQLException {
        String value = choices.drawElement(JOINED_VALUES);
        String filter = choices.drawElement(FILTERS);
        String join = choices.drawElement(List.of(" JOIN", " JOIN", " LEFT JOIN"));
        String source = " FROM o" + join + " p ON p.id = o.product"
                + (value.contains("s.") ? join + " s ON s.id = p.seller" : "")
                + ((value + filter).contains("c.") ? " JOIN c ON c.id = o.customer" : "")
                + " WHERE " + filter;
        String query = isAggregate
                ? "SELECT o.customer, sum(p.price * o.quantity), "
                        + choices.drawElement(AGGREGATES).formatted(value) + ", o.quantity" + source + " GROUP BY 1, 4"
                        + choices.drawElement(List.of("", " HAVING avg(p.price) > 2"))
                : "SELECT o.customer, " + value + ", p.label, o.id" + source;
        String keys = isAggregate || choices.drawBoolean(0.3) ? "a, d DESC" : "a, b" + choices.drawSortOrder() + ", d";
        String option = choices.drawBoolean(0.2) ? " WITH (join_strategy = 'flat')" : "";
        return createView(databases, name, query, keys, option);
    }

    private static RandomView createView(DatabasePair databases, String name, String query, String keys, String option)
            throws SQLException {
        databases.execute("CREATE MATERIALIZED VIEW " + name + "_base (a, b, c, d) AS " + query);
        databases.execute("CREATE MATERIALIZED VIEW " + name + option + " AS SELECT * FROM " + name + "_base");
        databases.executeOnLockstep("CREATE INDEX ON " + name + " (" + keys + ")");
        return new RandomView(name, keys);
    }

    private static void resizeOrders(DatabasePair databases, Choices choices, int count, int targetCount)
            throws SQLException {
        databases.execute("DELETE FROM o WHERE id >= " + targetCount);
        for (int first = count; first < targetCount; first += 1000) {
            databases.execute(IntStream.range(first, Math.min(targetCount, first + 1000))
                    .mapToObj(id -> "(%d, %d, %d, %d, %d)"
                            .formatted(
                                    id,
                                    drawSkewed(choices, 0.33, 99),
                                    drawSkewed(choices, 0.4, 30),
                                    choices.drawInt(1, 3),
                                    drawSkewed(choices, 0.5, 12)))
                    .collect(Collectors.joining(", ", "INSERT INTO o VALUES ", "")));
        }
        databases.execute("UPDATE o SET product = 1, quantity = 1 WHERE id % 50 = " + choices.drawInt(0, 49));
    }

    /** Returns 0 with {@code probability}, 1 with that share of the remainder, and otherwise any value up to {@code max}. */
    private static int drawSkewed(Choices choices, double probability, int max) {
        return choices.drawBoolean(probability) ? 0 : choices.drawBoolean(probability) ? 1 : choices.drawInt(2, max);
    }

    private static void changeJoinedRows(DatabasePair databases, Choices choices) throws SQLException {
        databases.execute("""
                INSERT INTO p SELECT n, (n + %1$d) %% 4, nullif((n * 7 + %1$d) %% 6, 5), 'l' || (n + %1$d) %% 3 FROM generate_series(0, 30) n
                ON CONFLICT (id) DO UPDATE SET seller = excluded.seller, price = excluded.price, label = excluded.label
                """.formatted(choices.drawInt(0, 99)));
        databases.execute("DELETE FROM p WHERE id = " + choices.drawInt(0, 6));
        databases.execute("UPDATE s SET fee = fee + 1 WHERE id = " + choices.drawInt(0, 2));
        databases.execute("UPDATE c SET discount = discount + 1 WHERE id = " + choices.drawInt(0, 1));
    }
}
