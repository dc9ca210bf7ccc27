package io.lockstep.view;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.hash.Hashing;
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.protocol.view.ReadShape;
import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.type.SqlType;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates a random input stream for {@link #LAYOUT}, and computes each cut's rows with plain maps and nested loops. */
public final class ViewModel {
    public static final long DATAFLOW_ID = 7;
    public static final long START_CUT = 1;
    public static final Plan QUERY = createQuery();
    public static final List<SortKey> KEYS =
            List.of(SortKey.ascending(0), SortKey.ascending(1).reverse());
    public static final IndexLayout LAYOUT = IndexLayout.plan(QUERY, KEYS, false, 1);
    public static final ReadShape SHAPE = new ReadShape(
            DATAFLOW_ID, IntStream.range(0, QUERY.types().size()).boxed().toList(), new RowEncoding.StoredRows());
    private static final int VALUE_COUNT = 60;
    private static final int FIRST_WIDE_VALUE = 50;
    private static final int MAX_INLINE_ROW_BYTES = 8 << 10;

    private record Row(ByteKey indexKey, byte[] encoded, int weight) {}

    private final Random random;
    private final boolean hasWideRows;
    private final Evaluator[] outputs = ExpressionCompiler.compileAll(LAYOUT.outputs());
    private final List<Object[]> spineRows = new ArrayList<>();
    private final TreeMap<ByteKey, Row> spine = new TreeMap<>();
    private final List<Map<ByteKey, Object[]>> lookups = new ArrayList<>();
    private final List<List<Row>> rowsByCut = new ArrayList<>();

    public ViewModel(long seed) {
        this(seed, false);
    }

    /** With {@code hasWideRows}, one text in 17 fills one or two overflow blocks. */
    public ViewModel(long seed, boolean hasWideRows) {
        this.hasWideRows = hasWideRows;
        random = new Random(seed);
        checkState(LAYOUT.lookups().size() == 3, "expected 3 lookups in %s", LAYOUT);
        LAYOUT.lookups().forEach(_ -> lookups.add(new HashMap<>()));
    }

    /** Items, joined to products and ratings on one integer and to tags on a text, with two computed columns. */
    private static Plan createQuery() {
        Plan items = scanTable(1, SqlType.BIGINT, SqlType.BIGINT, SqlType.BIGINT, SqlType.BIGINT, SqlType.TEXT);
        Plan products = scanTable(2, SqlType.BIGINT, SqlType.TEXT, SqlType.BIGINT);
        Plan tags = scanTable(3, SqlType.TEXT, SqlType.BIGINT);
        Plan priced = new Plan.Join(
                Plan.JoinKind.INNER,
                items,
                products,
                List.of(getColumn(items, 3)),
                List.of(getColumn(products, 0)),
                Expressions.TRUE);
        Plan tagged = new Plan.Join(
                Plan.JoinKind.LEFT,
                priced,
                tags,
                List.of(getColumn(priced, 4)),
                List.of(getColumn(tags, 0)),
                Expressions.TRUE);
        Plan ratings = scanTable(4, SqlType.BIGINT, SqlType.BIGINT);
        Plan joined = new Plan.Join(
                Plan.JoinKind.LEFT,
                tagged,
                ratings,
                List.of(getColumn(tagged, 3)),
                List.of(getColumn(ratings, 0)),
                Expressions.TRUE);
        return new Plan.Project(
                joined,
                List.of(
                        getColumn(joined, 1),
                        getColumn(joined, 2),
                        getColumn(joined, 4),
                        getColumn(joined, 6),
                        getColumn(joined, 11),
                        new Expression.Coalesce(
                                List.of(getColumn(joined, 9), new Expression.Literal(-1L, SqlType.BIGINT)),
                                SqlType.BIGINT),
                        new Expression.Comparison(ComparisonOperator.EQUAL, getColumn(joined, 2), getColumn(joined, 7)),
                        getColumn(joined, 9)));
    }

    private static Plan scanTable(int id, SqlType... types) {
        List<Integer> ordinals = IntStream.range(0, types.length).boxed().toList();
        List<TableColumn> columns = ordinals.stream()
                .map(i -> TableColumn.of("c" + i, types[i], i == 0))
                .toList();
        return new Plan.TableScan(Table.of(id, "t" + id, columns, List.of(0)), ordinals);
    }

    private static Expression getColumn(Plan plan, int index) {
        return new Expression.Column(index, plan.types().get(index));
    }

    public long getLatestCut() {
        return START_CUT + rowsByCut.size() - 1;
    }

    /** Makes {@code changeCount} changes and returns the frames of the new cut. */
    public List<Frame> advanceCut(int changeCount, double insertProbability) {
        long cut = getLatestCut() + 1;
        List<Frame> frames = new ArrayList<>();
        ByteWriter payload = new ByteWriter();
        for (int i = 0; i < changeCount; i++) {
            if (random.nextInt(3) == 0) {
                changeLookup(payload, random.nextInt(lookups.size()), insertProbability > 0 && random.nextInt(5) > 0);
            } else if (random.nextDouble() < insertProbability) {
                boolean isDuplicate = !spineRows.isEmpty() && random.nextInt(8) == 0;
                spineRows.add(
                        isDuplicate
                                ? spineRows.get(random.nextInt(spineRows.size()))
                                : drawRow(LAYOUT.spine().types()));
                changeSpine(payload, spineRows.getLast(), 1);
            } else if (!spineRows.isEmpty()) {
                changeSpine(payload, spineRows.remove(random.nextInt(spineRows.size())), -1);
            }
            if (payload.size() > 2000) {
                frames.add(new Frame(cut, cut, frames.size(), false, payload.toByteArray()));
                payload.reset();
            }
        }
        frames.add(new Frame(cut, cut, frames.size(), true, payload.toByteArray()));
        rowsByCut.add(spine.values().stream()
                .flatMap(row -> joinLookups(row).stream())
                .toList());
        return frames;
    }

    /** Returns a request for the first rows of one key. */
    public static ReadRequest drawHeadRequest(RandomGenerator random, long cut) {
        byte[] key = KeyCodec.encodeValue(random.nextLong(8) * 9);
        return new ReadRequest(0, key, KeyCodec.prefixEnd(key), false, 0, 1 << random.nextInt(6), cut, true);
    }

    /** Returns a request for one key, a key range or everything, in either direction. */
    public static ReadRequest drawRequest(RandomGenerator random, long cut, boolean isExactCut) {
        byte[] from = random.nextInt(4) == 0 ? new byte[0] : KeyCodec.encodeValue(drawSkewed(random));
        byte[] to = random.nextInt(4) == 0
                ? null
                : random.nextBoolean() ? KeyCodec.prefixEnd(from) : KeyCodec.encodeValue(drawSkewed(random));
        return new ReadRequest(
                0,
                from,
                to,
                random.nextBoolean(),
                random.nextBoolean() ? 0 : random.nextInt(50),
                random.nextInt(4) == 0 ? ReadRequest.NO_LIMIT : random.nextInt(80),
                cut,
                isExactCut);
    }

    /** Returns the whole result of {@code request} in the encoding of {@link #SHAPE}. */
    public byte[] computeRows(ReadRequest request, long cut) {
        List<Row> rows = rowsByCut.get((int) (cut - START_CUT));
        ByteWriter output = new ByteWriter();
        (request.isReverse() ? rows.reversed() : rows)
                .stream()
                        .filter(row -> Arrays.compareUnsigned(row.indexKey().bytes(), request.from()) >= 0)
                        .filter(row -> request.to() == null
                                || Arrays.compareUnsigned(row.indexKey().bytes(), request.to()) < 0)
                        .flatMap(row -> Collections.nCopies(row.weight(), row.encoded()).stream())
                        .skip(request.offset())
                        .limit(request.limit())
                        .forEach(output::writeLengthPrefixed);
        return output.toByteArray();
    }

    private void changeSpine(ByteWriter payload, Object[] values, int weight) {
        ByteWriter key = new ByteWriter();
        LAYOUT.keys()
                .forEach(sortKey ->
                        KeyCodec.writeValue(key, values[sortKey.column()], sortKey.descending(), sortKey.nullsFirst()));
        Row row = new Row(new ByteKey(key.toByteArray()), RowCodec.encode(values), weight);
        ChangeFormat.writeChange(payload, ChangeFormat.SPINE_CHANNEL, key.toByteArray(), row.encoded(), weight);
        if (row.encoded().length > MAX_INLINE_ROW_BYTES) {
            key.writeByte(RowCodec.RESERVED_TAG);
            key.writeBytes(Hashing.sha256().hashBytes(row.encoded()).asBytes());
        } else {
            key.writeBytes(row.encoded());
        }
        spine.merge(
                new ByteKey(key.toByteArray()),
                row,
                (old, _) -> old.weight() + weight == 0
                        ? null
                        : new Row(row.indexKey(), row.encoded(), old.weight() + weight));
    }

    private void changeLookup(ByteWriter payload, int index, boolean isUpsert) {
        Object[] row = drawRow(LAYOUT.lookups().get(index).plan().types());
        byte[] key = KeyCodec.encodeValue(row[0]);
        Object[] values = Arrays.copyOfRange(row, 1, row.length);
        if (isUpsert && row[0] != null) {
            lookups.get(index).put(new ByteKey(key), values);
            ChangeFormat.writeChange(
                    payload, ChangeFormat.FIRST_LOOKUP_CHANNEL + index, key, RowCodec.encode(values), 1);
        } else if (lookups.get(index).remove(new ByteKey(key)) != null) {
            ChangeFormat.writeChange(payload, ChangeFormat.FIRST_LOOKUP_CHANNEL + index, key, new byte[0], -1);
        }
    }

    private Optional<Row> joinLookups(Row spineRow) {
        Object[] combined = RowCodec.decode(spineRow.encoded());
        for (int i = 0; i < lookups.size(); i++) {
            IndexLayout.Lookup lookup = LAYOUT.lookups().get(i);
            Object[] match = lookups.get(i)
                    .get(new ByteKey(KeyCodec.encodeValue(
                            combined[lookup.referenceColumns().getFirst()])));
            if (match == null && lookup.isInner()) {
                return Optional.empty();
            }
            combined = Stream.concat(
                            Arrays.stream(combined),
                            Arrays.stream(match == null ? new Object[lookup.valueColumnCount()] : match))
                    .toArray();
        }
        return Optional.of(new Row(
                spineRow.indexKey(),
                RowCodec.encode(Evaluator.evaluateAll(outputs, combined, EvaluationContext.EMPTY)),
                spineRow.weight()));
    }

    private Object[] drawRow(List<SqlType> types) {
        Object[] row = new Object[types.size()];
        for (int i = 0; i < row.length; i++) {
            long number = drawSkewed(random);
            if (random.nextInt(30) > 0) {

                row[i] = types.get(i).isInteger() ? number : (Object) "x".repeat(getTextLength((int) number));
            }
        }
        return row;
    }

    private int getTextLength(int number) {
        if (hasWideRows && number >= FIRST_WIDE_VALUE) {
            return MAX_INLINE_ROW_BYTES - 5 + (number - FIRST_WIDE_VALUE) * 2046;
        }
        // The rarest text is larger than a chunk.
        return number == VALUE_COUNT - 1 ? 3000 : number * 3;
    }

    private static long drawSkewed(RandomGenerator random) {
        return (long) (Math.pow(random.nextDouble(), 3) * VALUE_COUNT);
    }
}
