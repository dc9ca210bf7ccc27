package io.lockstep.sql.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.analyzer.TestSchema;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.type.SqlType;
import io.lockstep.storage.KeyCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks on random indexes and filters that reading the ranges equals filtering and sorting all rows. */
final class AccessPathTest {
    private static final List<String> COLUMNS = List.of("a", "b", "c");
    private static final List<String> OPERATORS = List.of("=", "=", "<", "<=", ">", ">=", "<>");
    private static final List<String> LITERALS = List.of("0", "1", "2", "0", "1", "2", "NULL");
    private static final List<String> DIRECTIONS =
            List.of("", " DESC", "", " DESC", " NULLS FIRST", " DESC NULLS LAST");

    private final TestSchema schema = new TestSchema("CREATE TABLE t (a int, b int, c int)");

    @Test
    void rangesAndResidualSelectExactlyTheMatchingRows() {
        Long[] domain = {0L, 1L, 2L, null};
        List<Object[]> rows = IntStream.range(0, 64)
                .mapToObj(i -> new Object[] {domain[i % 4], domain[i / 4 % 4], domain[i / 16]})
                .toList();
        for (int seed = 0; seed < 3000; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            List<SortKey> keys = ScanQuery.match(
                            schema.bindQuery("SELECT * FROM t ORDER BY " + generateOrder(random, 0, 3)))
                    .order();
            String filter = Stream.generate(() -> generateConjunct(random))
                    .limit(random.nextInt(1, 4))
                    .collect(Collectors.joining(" AND "));
            String sql = "SELECT * FROM t WHERE " + filter + " ORDER BY " + generateOrder(random, random.nextInt(2), 2);
            ScanQuery query = ScanQuery.match(schema.bindQuery(sql));
            AccessPath path = query.getAccessPath(keys);

            List<Object[]> actual = filterRows(readRanges(rows, path), path.residual());
            assertThat(actual)
                    .as("seed %d: %s", seed, sql)
                    .containsExactlyInAnyOrderElementsOf(filterRows(rows, query.filter()));
            if (!path.needsSort()) {
                assertThat(actual).as("seed %d: %s", seed, sql).isSortedAccordingTo(createComparator(query.order()));
            }
        }
    }

    @Test
    void keysetPageNeedsNoSort() {
        ScanQuery query = ScanQuery.match(schema.bindQuery(
                "SELECT c FROM t WHERE a = $1 AND (b, c) < ($2, $3) ORDER BY b DESC, c DESC LIMIT 20"));
        AccessPath path =
                query.getAccessPath(List.of(SortKey.ascending(0), SortKey.ascending(1), SortKey.ascending(2)));
        assertThat(path.getPartitionKey()).isEqualTo(new Expression.Parameter(0, SqlType.INTEGER));
        assertThat(path.end().values()).hasSize(2);
        assertThat(path.isBackward()).isTrue();
        assertThat(path.needsSort()).isFalse();
    }

    private static List<Object[]> readRanges(List<Object[]> rows, AccessPath path) {
        TreeMap<byte[], Object[]> index = new TreeMap<>(Arrays::compareUnsigned);
        rows.forEach(row -> index.put(encodeKey(row, path.keys()), row));
        List<Object[]> result = new ArrayList<>();
        for (KeyRange range : new KeyRangeEvaluator(path).evaluate(EvaluationContext.EMPTY)) {
            NavigableMap<byte[], Object[]> slice = index.subMap(range.start(), true, range.end(), false);
            result.addAll((path.isBackward() ? slice.descendingMap() : slice).values());
        }
        return result;
    }

    private static List<Object[]> filterRows(List<Object[]> rows, Expression predicate) {
        Evaluator evaluator = ExpressionCompiler.compile(predicate);
        return rows.stream()
                .filter(row -> evaluator.test(row, EvaluationContext.EMPTY))
                .toList();
    }

    private static Comparator<Object[]> createComparator(List<SortKey> keys) {
        return Comparator.comparing(row -> encodeKey(row, keys), Arrays::compareUnsigned);
    }

    private static byte[] encodeKey(Object[] row, List<SortKey> keys) {
        ByteWriter output = new ByteWriter();
        keys.forEach(key -> KeyCodec.writeValue(output, row[key.column()], key.descending(), key.nullsFirst()));
        return output.toByteArray();
    }

    private static String generateOrder(SplittableRandom random, int start, int end) {
        return COLUMNS.subList(start, end).stream()
                .map(column -> column + pickOne(random, DIRECTIONS))
                .collect(Collectors.joining(", "));
    }

    private static String generateConjunct(SplittableRandom random) {
        int index = random.nextInt(2);
        String template = pickOne(
                random,
                List.of("%1$s %3$s %4$s", "%4$s %3$s %2$s", "%1$s IN (%4$s, %5$s)", "(%1$s, %2$s) %3$s (%4$s, %5$s)"));
        return template.formatted(
                COLUMNS.get(index),
                COLUMNS.get(index + 1),
                pickOne(random, OPERATORS),
                pickOne(random, LITERALS),
                pickOne(random, LITERALS));
    }

    private static String pickOne(SplittableRandom random, List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
