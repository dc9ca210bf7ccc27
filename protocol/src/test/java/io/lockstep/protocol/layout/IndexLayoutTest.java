package io.lockstep.protocol.layout;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.analyzer.Analyzer;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.parser.SqlParser;
import io.lockstep.sql.plan.BoundStatement;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.plan.UniqueKeys;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndexLayoutTest {
    private static final String PRICED_ORDERS =
            "SELECT o.id, o.product_id, p.price, p.name FROM orders o JOIN products p ON p.id = o.product_id";

    private Catalog catalog = Catalog.EMPTY;

    @BeforeEach
    void createTables() {
        for (String definition : List.of(
                "sellers (id bigint PRIMARY KEY, city text)",
                "products (id bigint PRIMARY KEY, seller_id bigint, name text, price bigint, weight float8)",
                "orders (id bigint PRIMARY KEY, product_id bigint, quantity bigint)")) {
            catalog = catalog.apply(requireNonNull(
                    ((Command.Ddl) analyze("CREATE TABLE " + definition).command()).change()));
        }
    }

    @Test
    void joinToUniqueKeyIsALookupWhoseDistributionFollowsThePartitioning() {
        assertThat(describeLayout(PRICED_ORDERS, 0, 1))
                .containsExactly(
                        "Flat columns (from orders): id, product_id",
                        "Lookup columns (from products; replicated): price, name");
        assertThat(describeLayout(PRICED_ORDERS, 0, 4))
                .contains("Lookup columns (from products; referenced): price, name");
        assertThat(describeLayout(PRICED_ORDERS, 1, 4))
                .contains("Lookup columns (from products; co-partitioned): price, name");
    }

    @Test
    void onlyTheIndexedColumnOfAJoinedTableIsFlat() {
        assertThat(describeLayout(PRICED_ORDERS, 2, 1))
                .containsExactly(
                        "Flat columns (from orders, products): id, product_id, price",
                        "Lookup columns (from products; replicated): name");
    }

    @Test
    void lookupsChainAndInnerJoinsCommute() {
        String query =
                "SELECT o.id, o.quantity * p.price AS total, s.city FROM products p JOIN orders o ON o.product_id = p.id LEFT JOIN sellers s ON s.id = p.seller_id";
        assertThat(describeLayout(query, 0, 1))
                .containsExactly(
                        "Flat columns (from orders): id, total",
                        "Lookup columns (from products; replicated): total",
                        "Lookup columns (from sellers; replicated): city");
    }

    @Test
    void groupKeyIsUniqueButAnOrdinaryColumnIsNot() {
        assertThat(describeLayout(
                        "SELECT p.id, t.n FROM products p LEFT JOIN (SELECT product_id, count(*) n FROM orders GROUP BY 1) t ON t.product_id = p.id",
                        0,
                        1))
                .contains("Lookup columns (from orders; replicated): n");
        assertThat(describeLayout(
                        "SELECT p.id, o.quantity FROM products p LEFT JOIN orders o ON o.product_id = p.id", 0, 1))
                .containsExactly("Flat columns (from products, orders): id, quantity");
    }

    @Test
    void layoutOfEarlierReleasesKeepsAKeyWithADivisionFlat() {
        assertThat(describeLayout(
                        "SELECT o.id % 10 AS digit, p.name FROM orders o JOIN products p ON p.id = o.product_id", 0, 1))
                .containsExactly("Flat columns (from orders, products): digit, name");
    }

    @Test
    void computedJoinKeyIsStoredInTheSpine() {
        assertThat(describeLayout("SELECT o.id, p.name FROM orders o JOIN products p ON p.id = o.product_id + 1", 0, 1))
                .contains("Lookup columns (from products; replicated): name");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            o.quantity, p.name    |                                | ''
            o.quantity, p.name    | WHERE p.price > o.quantity     | ''
            o.quantity, p.name    | WHERE p.price > 0              | ''
            o.quantity, p.name    | WHERE p.price > o.quantity AND o.id % 10 = 0 | ''
            o.quantity, p.name    | WHERE p.price > 0 AND 100 / o.quantity > 2 | ''
            o.id % 10, p.name     |                                | ''
            o.id / 10, sum(p.price) | GROUP BY 1                   | ''
            o.id / -1, p.name     |                                | products
            o.id % o.quantity, p.name |                            | products
            o.quantity, sum(p.price) | GROUP BY 1                  | ''
            p.name, o.quantity    |                                | products
            sum(p.price), o.quantity | GROUP BY 2                  | products
            DISTINCT o.quantity, p.name |                          | products
            """)
    void namesTheTablesWhoseFanOutRemains(String columns, String clauses, String expected) {
        String query = "SELECT " + columns + " FROM orders o JOIN products p ON p.id = o.product_id "
                + Strings.nullToEmpty(clauses);
        Plan plan = ((Command.Query) analyze(query).command()).plan();

        assertThat(String.join(",", FanOuts.listTables(plan, List.of(SortKey.ascending(0)))))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT id, now() FROM orders                   | now()
            SELECT id FROM orders WHERE random() < 0.5     | random()
            SELECT sum(weight) FROM products               | sum(double precision)
            SELECT rank() OVER (ORDER BY id) FROM orders   | window function
            SELECT (SELECT max(id) FROM orders) AS last_id | subquery
            """)
    void validatorNamesWhatCannotBeMaintained(String query, String construct) {
        Plan plan = ((Command.Query) analyze(query).command()).plan();
        assertThatThrownBy(() -> ViewQueryValidator.validate(plan))
                .isInstanceOf(SqlException.class)
                .hasMessageContaining(construct);
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void plansLongChainOfJoinsOnComputedKeys() {
        String query = "SELECT o.id, p0.name FROM orders o"
                + repeatClause(" JOIN products p%1$d ON p%1$d.id = o.product_id - %1$d");

        assertThat(describeLayout(query, 0, 1)).isNotEmpty();
        assertThat(canPlanLookups(query)).isTrue();
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void detectsJoinsWithExponentiallyManyFactorisations() {
        catalog = catalog.apply(
                ((Command.Ddl) analyze("CREATE TABLE wide (id bigint PRIMARY KEY" + repeatClause(", c%d bigint") + ")")
                                .command())
                        .change());

        assertThat(canPlanLookups(
                        "SELECT w.id FROM wide w" + repeatClause(" JOIN products p%1$d ON p%1$d.id = w.c%1$d - 1")))
                .isFalse();
        assertThat(canPlanLookups(
                        "SELECT w.id FROM wide w" + repeatClause(" JOIN products p%1$d ON p%1$d.id = w.c%1$d")))
                .isTrue();
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void infersUniquenessOfALongChainOfJoins() {
        String chain = IntStream.range(1, 100)
                .mapToObj(i -> " JOIN products p%d ON p%d.id = p%d.seller_id".formatted(i, i, i - 1))
                .collect(Collectors.joining());
        Plan plan = ((Command.Query) analyze("SELECT * FROM orders o JOIN products p0 ON p0.id = o.product_id" + chain)
                        .command())
                .plan();
        List<Expression> columns = Plans.getColumnReferences(plan);

        assertThat(new UniqueKeys().isUnique(plan, columns.subList(1, columns.size())))
                .isFalse();
        assertThat(new UniqueKeys().isUnique(plan, columns.subList(0, 1))).isTrue();
    }

    private static String repeatClause(String template) {
        return IntStream.range(0, 140).mapToObj(template::formatted).collect(Collectors.joining());
    }

    private boolean canPlanLookups(String query) {
        return IndexLayout.canPlanLookups(
                ((Command.Query) analyze(query).command()).plan(), List.of(SortKey.ascending(0)));
    }

    private List<String> describeLayout(String query, int keyColumn, int viewPartitionCount) {
        BoundStatement statement = analyze(query);
        IndexLayout layout = IndexLayout.plan(
                ((Command.Query) statement.command()).plan(),
                List.of(SortKey.ascending(keyColumn)),
                false,
                viewPartitionCount);
        return LayoutPrinter.print(layout, Lists.transform(requireNonNull(statement.columns()), ResultColumn::name));
    }

    private BoundStatement analyze(String sql) {
        return new Analyzer(catalog, Map.of(), EvaluationContext.EMPTY).analyze(SqlParser.parse(sql), List.of());
    }
}
