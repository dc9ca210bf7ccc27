package io.lockstep.sql.executor;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.AggregateFunction;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.plan.AggregateCall;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.type.SqlType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs plans over asynchronous sources, with and without enough memory, and checks them against plain Java. */
class QueryExecutionTest {
    private static final long SMALL_MEMORY_BYTES = 32 << 10;
    private static final long LARGE_MEMORY_BYTES = 256 << 20;
    private static final Expression KEY = new Expression.Column(0, SqlType.INTEGER);
    private static final Expression VALUE = new Expression.Column(1, SqlType.INTEGER);

    private final Simulation simulation = new Simulation(7);
    private final NodeRuntime runtime = simulation.node(0).start();
    private final Map<String, List<Object[]>> relations = new HashMap<>();
    private final Set<RowSource> openSources = new HashSet<>();
    private long spilledBytes;
    private int fetchCount;
    private int scanCount;
    private boolean acceptsKeyFilters;

    @Test
    void sortsInMemoryAndOnDisk() {
        List<Object[]> rows = generateRows(20_000, 500);
        Plan sort = new Plan.Sort(createScan(rows), List.of(new SortKey(0, true, true), SortKey.ascending(1)));
        Comparator<Object[]> order = Comparator.comparing(
                        (Object[] row) -> (Long) row[0], Comparator.nullsFirst(Comparator.reverseOrder()))
                .thenComparing(row -> (Long) row[1]);
        List<String> expected =
                rows.stream().sorted(order).map(Arrays::toString).toList();

        assertThat(executePlan(sort, LARGE_MEMORY_BYTES)).isEqualTo(expected);
        assertThat(executePlan(sort, SMALL_MEMORY_BYTES)).isEqualTo(expected);
        assertThat(spilledBytes).isPositive();
        assertThat(executePlan(new Plan.Limit(sort, createBigint(30), createBigint(400)), 1 << 20))
                .isEqualTo(expected.subList(400, 430));
        assertThat(spilledBytes).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void joinsInMemoryAndOnDisk(Plan.JoinKind kind) {
        assertJoinRows(kind, generateRows(3000, 4000), generateRows(8000, 4000));
    }

    @ParameterizedTest
    @EnumSource
    void joinsKeysWhoseRowsExceedMemory(Plan.JoinKind kind) {
        assertJoinRows(kind, generateRows(100, 3), generateRows(3000, 2));
    }

    private void assertJoinRows(Plan.JoinKind kind, List<Object[]> left, List<Object[]> right) {
        Expression residual =
                new Expression.Comparison(ComparisonOperator.LESS, VALUE, new Expression.Column(3, SqlType.INTEGER));
        BiPredicate<Object[], Object[]> matches =
                (a, b) -> a[0] != null && a[0].equals(b[0]) && (Long) a[1] < (Long) b[1];
        List<String> expected = new ArrayList<>();
        for (Object[] a : left) {
            List<String> pairs = right.stream()
                    .filter(b -> matches.test(a, b))
                    .map(b -> formatRow(a[0], a[1], b[0], b[1]))
                    .toList();
            expected.addAll(
                    pairs.isEmpty() && kind != Plan.JoinKind.INNER
                            ? List.of(formatRow(a[0], a[1], null, null))
                            : pairs);
        }
        if (kind == Plan.JoinKind.FULL) {
            right.stream()
                    .filter(b -> left.stream().noneMatch(a -> matches.test(a, b)))
                    .forEach(b -> expected.add(formatRow(null, null, b[0], b[1])));
        }

        assertRowsInMemoryAndOnDisk(
                new Plan.Join(kind, createScan(left), createScan(right), List.of(KEY), List.of(KEY), residual),
                expected);
    }

    @Test
    void aggregatesInMemoryAndOnDisk() {
        List<Object[]> rows = generateRows(30_000, 3000);
        List<AggregateCall> calls = List.of(
                new AggregateCall(
                        AggregateFunction.SUM, List.of(VALUE), false, Expressions.TRUE, List.of(), SqlType.BIGINT),
                new AggregateCall(
                        AggregateFunction.COUNT, List.of(VALUE), true, Expressions.TRUE, List.of(), SqlType.BIGINT));
        List<String> expected = new ArrayList<>();
        rows.stream()
                .collect(Collectors.groupingBy(
                        row -> String.valueOf(row[0]), Collectors.mapping(row -> (Long) row[1], Collectors.toList())))
                .forEach((key, values) -> expected.add(formatRow(
                        key,
                        values.stream().mapToLong(Long::longValue).sum(),
                        Set.copyOf(values).size())));

        assertRowsInMemoryAndOnDisk(new Plan.Aggregate(createScan(rows), List.of(KEY), calls), expected);
    }

    @Test
    void resumesCorrelatedSubqueryAcrossPages() {
        assertExistsRows(generateRows(50, 300), generateRows(400, 300), SMALL_MEMORY_BYTES);
    }

    @Test
    void correlatedSubqueryScansOncePerBatch() {
        acceptsKeyFilters = true;
        assertExistsRows(generateRows(3000, 2000), generateRows(1000, 2000), LARGE_MEMORY_BYTES);
        assertThat(scanCount).isLessThan(20);
    }

    @Test
    void correlatedSubqueryRunsPerRowIfItsBatchExceedsMemory() {
        acceptsKeyFilters = true;
        assertExistsRows(generateRows(100, 4), generateRows(6000, 3), SMALL_MEMORY_BYTES);
        assertThat(scanCount).isGreaterThan(50);
    }

    private void assertExistsRows(List<Object[]> outer, List<Object[]> inner, long memoryBytes) {
        Plan matching = new Plan.Filter(
                createScan(inner),
                new Expression.Comparison(
                        ComparisonOperator.EQUAL, KEY, new Expression.OuterReference(0, SqlType.INTEGER)));
        Plan plan = new Plan.Filter(
                createScan(outer),
                new Expression.Subquery(0, Expression.SubqueryKind.EXISTS, matching, List.of(KEY), SqlType.BOOLEAN));

        assertThat(executePlan(plan, memoryBytes))
                .isNotEmpty()
                .isEqualTo(outer.stream()
                        .filter(a -> a[0] != null && inner.stream().anyMatch(b -> a[0].equals(b[0])))
                        .map(Arrays::toString)
                        .toList());
    }

    @Test
    void copiesOfASharedPlanReadItOnce() {
        List<Object[]> rows = generateRows(5000, 5000);
        Plan shared = new Plan.Materialize(createScan(rows), Plan.Sharing.STATEMENT, 1);

        assertRowsInMemoryAndOnDisk(
                new Plan.UnionAll(Collections.nCopies(2, shared)),
                rows.stream()
                        .flatMap(row -> Collections.nCopies(2, row).stream())
                        .map(Arrays::toString)
                        .toList());
        assertThat(scanCount).as("scans of both executions").isEqualTo(2);
    }

    @Test
    void limitStopsReadingItsSource() {
        assertThat(executePlan(
                        new Plan.Limit(createScan(generateRows(10_000, 10)), createBigint(5), null),
                        SMALL_MEMORY_BYTES))
                .hasSize(5);
        assertThat(fetchCount).isOne();
    }

    @Test
    void sortsJoinsAndGroupsByValuesThatEachExceedMemory() {
        Expression digits = new Expression.Cast(KEY, SqlType.TEXT, true);
        Expression wideText =
                new Expression.Call("repeat(text,int4)", List.of(digits, createBigint(300_000)), SqlType.TEXT);
        Expression text = new Expression.Column(0, SqlType.TEXT);
        List<Object[]> rows = LongStream.range(0, 20)
                .mapToObj(index -> new Object[] {index * 7 % 10, 0L})
                .toList();
        Plan wideRows = new Plan.Project(createScan(rows), List.of(wideText, KEY));
        Plan join =
                new Plan.Join(Plan.JoinKind.INNER, wideRows, wideRows, List.of(text), List.of(text), Expressions.TRUE);
        Plan groups = new Plan.Aggregate(
                join,
                List.of(text),
                List.of(new AggregateCall(
                        AggregateFunction.SUM, List.of(VALUE), false, Expressions.TRUE, List.of(), SqlType.BIGINT)));
        Plan sums = new Plan.Project(new Plan.Sort(groups, List.of(SortKey.ascending(0))), List.of(VALUE));

        assertThat(executePlan(sums, SMALL_MEMORY_BYTES))
                .isEqualTo(LongStream.range(0, 10)
                        .mapToObj(key -> formatRow(4 * key))
                        .toList());
    }

    @Test
    void failsIfDiskIsFullWhileSpilling() {
        simulation.node(0).disk().setFull(true);

        assertThatThrownBy(
                        () -> executePlan(new Plan.Distinct(createScan(generateRows(5000, 5000))), SMALL_MEMORY_BYTES))
                .hasMessageContaining("disk space");
    }

    private void assertRowsInMemoryAndOnDisk(Plan plan, List<String> expected) {
        for (long memoryBytes : List.of(LARGE_MEMORY_BYTES, SMALL_MEMORY_BYTES)) {
            assertThat(executePlan(plan, memoryBytes).stream().sorted().toList())
                    .isEqualTo(expected.stream().sorted().toList());
            assertThat(spilledBytes > 0).isEqualTo(memoryBytes == SMALL_MEMORY_BYTES);
        }
    }

    /** Returns the formatted rows, after checking that the execution released its memory and sources. */
    private List<String> executePlan(Plan plan, long memoryBytes) {
        long initialWrittenBytes = simulation.node(0).disk().writtenBytes();
        MemoryPool memory = new MemoryPool("operators", memoryBytes);
        QueryExecution execution = new QueryExecution(
                plan,
                EvaluationContext.EMPTY,
                new ScanProvider() {
                    @Override
                    public RowSource openScan(ScanQuery query) {
                        scanCount++;
                        return openRelation(query);
                    }

                    @Override
                    public boolean acceptsKeyFilters() {
                        return acceptsKeyFilters;
                    }
                },
                new ExecutionResources(runtime.loop(0), runtime.disk(), memory, TuningConfig.DEFAULT));
        List<String> rows = new ArrayList<>();
        List<Object> responses = new ArrayList<>();
        do {
            responses.clear();
            runtime.loop(0)
                    .execute(() -> execution.fetch(
                            page -> {
                                page.rows().forEach(row -> rows.add(formatRow(row)));
                                responses.add(page);
                            },
                            responses::add));
            simulation.runUntil(() -> !responses.isEmpty(), Duration.ofMinutes(10));
        } while (responses.getFirst() instanceof RowPage last && !last.isLast());
        spilledBytes = simulation.node(0).disk().writtenBytes() - initialWrittenBytes;
        assertThat(memory.getReservedBytes()).isZero();
        assertThat(openSources).isEmpty();
        if (responses.getFirst() instanceof SqlError error) {
            throw new SqlException(error);
        }
        return rows;
    }

    private RowSource openRelation(ScanQuery query) {
        Iterator<List<Object[]>> pages = Lists.partition(
                        requireNonNull(relations.get(query.scan().name())), 150)
                .iterator();
        RowSource source = new RowSource() {
            @Override
            public void fetch(Consumer<RowPage> onPage, Consumer<SqlError> onError) {
                fetchCount++;
                runtime.loop(0).schedule(1000, () -> onPage.accept(new RowPage(pages.next(), !pages.hasNext())));
            }

            @Override
            public void close() {
                openSources.remove(this);
            }
        };
        openSources.add(source);
        return source;
    }

    private Plan createScan(List<Object[]> rows) {
        String name = "relation" + relations.size();
        relations.put(name, rows);
        return new Plan.SystemScan(
                name,
                List.of(0, 1),
                List.of(
                        new ResultColumn("key", SqlType.INTEGER, 0, 0),
                        new ResultColumn("value", SqlType.INTEGER, 0, 0)));
    }

    private List<Object[]> generateRows(int rowCount, int keyCount) {
        return Stream.generate(() -> new Object[] {
                    simulation.drawBoolean(0.01) ? null : simulation.random().nextLong(keyCount),
                    simulation.random().nextLong(20)
                })
                .limit(rowCount)
                .toList();
    }

    private static Expression createBigint(long value) {
        return new Expression.Literal(value, SqlType.BIGINT);
    }

    private static String formatRow(@Nullable Object... values) {
        return Arrays.toString(values);
    }
}
