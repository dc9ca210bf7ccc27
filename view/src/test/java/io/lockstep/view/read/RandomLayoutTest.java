package io.lockstep.view.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.protocol.view.ReadShape;
import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares pages with nested loops over random layouts: any key types and directions, lookups on no, one or two columns,
 * lookups without values, and lookups on the columns of other lookups.
 */
class RandomLayoutTest {

    private static final List<SqlType> TYPES =
            List.of(SqlType.BIGINT, SqlType.BIGINT, SqlType.TEXT, SqlType.NUMERIC, SqlType.of(TypeKind.UUID));
    private static final long[] NUMBERS = {0, 1, 255, -3, 1L << 60};
    private static final int SPINE_WIDTH = 4;
    private static final int CUT_COUNT = 60;
    private static final int PINNED_CUT = 20;

    private record State(TreeMap<ByteKey, Object[]> spine, List<Map<ByteKey, Object[]>> lookups) {
        State copy() {
            return new State(
                    new TreeMap<>(spine),
                    lookups.stream().<Map<ByteKey, Object[]>>map(HashMap::new).toList());
        }
    }

    private final List<SqlType> combinedTypes = new ArrayList<>();
    private final List<State> statesByCut = new ArrayList<>();
    private final ByteWriter payload = new ByteWriter();
    private RandomGenerator random;
    private IndexLayout layout;

    static LongStream listSeeds() {
        return LongStream.range(0, Integer.getInteger("layout.seeds", 60));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesNestedLoops(long seed) {
        random = new SplittableRandom(seed);
        layout = drawLayout();
        var replica = new TestTables(layout);
        statesByCut.add(
                new State(new TreeMap<>(), Collections.nCopies(layout.lookups().size(), Map.of())));
        List<Integer> columns =
                random.ints(random.nextInt(8), 0, combinedTypes.size()).boxed().toList();
        var shape =
                new ReadShape(0, columns, new RowEncoding.DataRows(Collections.nCopies(columns.size(), false), "UTC"));

        for (int cut = 1; cut <= CUT_COUNT; cut++) {
            replica.applyCut(List.of(advanceCut(cut)));
            replica.advanceRetention(cut - 2, PINNED_CUT);
            if (random.nextInt(8) == 0) {
                replica.checkpointAndEvict();
            }
            for (int i = 0; i < 12; i++) {
                int readCut = i == 0 ? Math.min(cut, PINNED_CUT) : Math.max(1, cut - random.nextInt(2));
                ReadRequest request = drawRequest(readCut);
                assertThat(replica.read(shape, request))
                        .as("cut %s of %s", readCut, cut)
                        .isEqualTo(PageScannerTest.encodeDataRows(
                                computeRows(request, columns), Lists.transform(columns, combinedTypes::get), false));
            }
        }
    }

    private IndexLayout drawLayout() {
        combinedTypes.addAll(drawTypes(SPINE_WIDTH));
        Plan.Project spine = BenchmarkIndex.createPlan(List.copyOf(combinedTypes));
        List<SortKey> keys = IntStream.range(0, random.nextInt(1, 4))
                .mapToObj(column -> new SortKey(column, random.nextBoolean(), random.nextBoolean()))
                .toList();
        List<IndexLayout.Lookup> lookups = new ArrayList<>();
        for (int count = random.nextInt(4), sourceStart = 0; count > 0; count--) {
            boolean isChained = random.nextInt(3) == 0 && sourceStart < combinedTypes.size();
            List<Integer> references = random.ints(
                            random.nextInt(3),
                            isChained ? sourceStart : 0,
                            isChained ? combinedTypes.size() : SPINE_WIDTH)
                    .boxed()
                    .toList();
            List<SqlType> valueTypes = drawTypes(random.nextInt(3));
            List<SqlType> types = Stream.concat(references.stream().map(combinedTypes::get), valueTypes.stream())
                    .toList();
            lookups.add(new IndexLayout.Lookup(
                    BenchmarkIndex.createPlan(types),
                    references,
                    random.nextInt(3) == 0,
                    IndexLayout.Distribution.REPLICATED));
            sourceStart = combinedTypes.size();
            combinedTypes.addAll(valueTypes);
        }
        return new IndexLayout(
                spine, keys, lookups, BenchmarkIndex.createPlan(combinedTypes).expressions());
    }

    private Frame advanceCut(int cut) {
        State state = statesByCut.getLast().copy();
        statesByCut.add(state);
        for (int count = random.nextInt(cut % 10 == 1 ? 300 : 4); count > 0; count--) {
            Object[] row = drawRow(layout.spine().types());
            toggleSpineRow(state, row.clone());
            row[SPINE_WIDTH - 1] = drawValue(combinedTypes.get(SPINE_WIDTH - 1));
            toggleSpineRow(state, row);
            if (!layout.lookups().isEmpty()) {
                changeLookup(state, random.nextInt(layout.lookups().size()));
            }
        }
        return new Frame(cut, cut, 0, true, payload.takeBytes());
    }

    private void toggleSpineRow(State state, Object[] row) {
        byte[] key = encodeKey(row, layout.keys());
        var entryKey = new ByteKey(Bytes.concat(key, RowCodec.encode(row)));
        boolean isInsertion = state.spine.merge(entryKey, row, (_, _) -> null) != null;
        ChangeFormat.writeChange(payload, ChangeFormat.SPINE_CHANNEL, key, RowCodec.encode(row), isInsertion ? 1 : -1);
    }

    private void changeLookup(State state, int index) {
        IndexLayout.Lookup lookup = layout.lookups().get(index);
        Object[] row = drawRow(lookup.plan().types());
        Object[] key = Arrays.copyOf(row, lookup.referenceColumns().size());
        Object[] values = Arrays.copyOfRange(row, key.length, row.length);
        if (!Arrays.asList(key).contains(null)) {
            boolean isDeletion = random.nextInt(6) == 0;
            state.lookups.get(index).put(new ByteKey(KeyCodec.encode(key)), isDeletion ? null : values);
            ChangeFormat.writeChange(
                    payload,
                    ChangeFormat.FIRST_LOOKUP_CHANNEL + index,
                    KeyCodec.encode(key),
                    RowCodec.encode(values),
                    isDeletion ? -1 : 1);
        }
    }

    private ReadRequest drawRequest(int cut) {
        byte[] from = encodeKey(
                drawRow(layout.spine().types()),
                layout.keys()
                        .subList(
                                0,
                                random.nextInt(4) > 0
                                        ? 1
                                        : random.nextInt(layout.keys().size() + 1)));
        return new ReadRequest(
                0, from, KeyCodec.prefixEnd(from), random.nextBoolean(), 0, 1 << random.nextInt(8), cut, true);
    }

    private List<Object[]> computeRows(ReadRequest request, List<Integer> columns) {
        State state = statesByCut.get((int) request.cut());
        NavigableMap<ByteKey, Object[]> range =
                state.spine.subMap(new ByteKey(request.from()), true, new ByteKey(request.to()), false);
        return (request.isReverse() ? range.descendingMap() : range)
                .values().stream()
                        .flatMap(row -> joinLookups(state, row).stream())
                        .limit(request.limit())
                        .map(row -> columns.stream().map(row::get).toArray())
                        .toList();
    }

    private Optional<List<Object>> joinLookups(State state, Object[] spineRow) {
        List<Object> combined = new ArrayList<>(Arrays.asList(spineRow));
        for (int i = 0; i < layout.lookups().size(); i++) {
            IndexLayout.Lookup lookup = layout.lookups().get(i);
            Object[] match = state.lookups
                    .get(i)
                    .get(new ByteKey(KeyCodec.encode(lookup.referenceColumns().stream()
                            .map(combined::get)
                            .toArray())));
            if (match == null && lookup.isInner()) {
                return Optional.empty();
            }
            Collections.addAll(combined, match == null ? new Object[lookup.valueColumnCount()] : match);
        }
        return Optional.of(combined);
    }

    private static byte[] encodeKey(Object[] row, List<SortKey> keys) {
        var output = new ByteWriter();
        keys.forEach(key -> KeyCodec.writeValue(output, row[key.column()], key.descending(), key.nullsFirst()));
        return output.toByteArray();
    }

    private List<SqlType> drawTypes(int count) {
        return random.ints(count, 0, TYPES.size()).mapToObj(TYPES::get).toList();
    }

    private Object[] drawRow(List<SqlType> types) {
        return types.stream().map(this::drawValue).toArray();
    }

    private @Nullable Object drawValue(SqlType type) {
        long number = NUMBERS[random.nextInt(NUMBERS.length)];
        if (random.nextInt(20) == 0) {
            return null;
        }
        return switch (type.kind()) {
            case TEXT -> "common prefix ".repeat(Math.floorMod(number, 9)) + number;
            case NUMERIC -> BigDecimal.valueOf(number).setScale(random.nextInt(2));
            case UUID -> new UUID(0, number);
            default -> number;
        };
    }
}
