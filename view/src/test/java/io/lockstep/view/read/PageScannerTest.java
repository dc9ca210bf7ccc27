package io.lockstep.view.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.sun.management.ThreadMXBean;
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.protocol.view.ReadShape;
import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.type.BinaryFormat;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TextFormat;
import io.lockstep.sql.type.TypeKind;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.PackedRows;
import io.lockstep.storage.RowCodec;
import io.lockstep.view.ViewModel;
import io.lockstep.view.table.BlockAccess;
import io.lockstep.view.table.BlockTable;
import java.lang.management.ManagementFactory;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PageScannerTest {
    private static final IndexLayout ONE_COLUMN = createLayout(SqlType.BIGINT);
    private static final ReadShape FIRST_COLUMN = new ReadShape(0, List.of(0), new RowEncoding.StoredRows());

    @ParameterizedTest
    @CsvSource({"1,false", "2,false", "3,false", "4,false", "5,false", "6,false", "1,true"})
    void matchesModelAtRecentAndPinnedCuts(long seed, boolean hasWideRows) {
        Random random = new Random(seed);
        var model = new ViewModel(seed, hasWideRows);
        var replica = new TestTables(ViewModel.LAYOUT);
        long pinnedCut = 40;
        for (long cut = ViewModel.START_CUT; cut <= 160; cut++) {
            replica.applyCut(model.advanceCut(random.nextInt(200), cut % 80 < 45 ? 0.8 : 0.05));
            long horizon = Math.max(ViewModel.START_CUT, cut - 5 * seed);
            replica.advanceRetention(horizon, cut < 100 ? new long[] {pinnedCut} : new long[0]);
            if (random.nextInt(5) == 0) {
                replica.checkpointAndEvict();
            }
            for (int i = 0; i < 10; i++) {
                long readCut = i == 0 && cut >= pinnedCut && cut < 100 ? pinnedCut : random.nextLong(horizon, cut + 1);
                ReadRequest request = ViewModel.drawRequest(random, readCut, true);
                assertThat(replica.read(ViewModel.SHAPE, request))
                        .as("cut %s of %s", readCut, cut)
                        .isEqualTo(model.computeRows(request, readCut));
            }
        }
        replica.advanceRetention(160, pinnedCut);
        assertThat(replica.read(ViewModel.SHAPE, ReadRequest.ofPartition(0, pinnedCut)))
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void releasesMemoryOfDeletedRows(boolean hasWideRows) {
        var model = new ViewModel(1, hasWideRows);
        var replica = new TestTables(ViewModel.LAYOUT);
        replica.applyCut(model.advanceCut(20_000, 1));
        long fullBytes = replica.arena.getAllocatedBytes();
        replica.applyCut(model.advanceCut(40_000, 0));
        replica.checkpointAndEvict();
        replica.advanceRetention(model.getLatestCut());
        assertThat(replica.tables.getSpine().getEntryCount()).isZero();
        assertThat(replica.tables.getOverflow().getEntryCount()).isZero();
        long indexBytes = replica.tables.sumOverBlockTables(BlockTable::getIndexBytes);
        assertThat(replica.arena.getAllocatedBytes() - indexBytes).isLessThan(fullBytes / 100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesThroughDeepOffsetsAndDuplicates(boolean isReverse) {
        var replica = new TestTables(ONE_COLUMN);
        List<Object> values = new ArrayList<>();
        for (long value = 0; value < 30_000; value++) {
            int weight = value == 15_000 ? 200_000 : 1;
            insertRow(replica, value, weight);
            values.addAll(Collections.nCopies(weight, value));
        }
        var request = new ReadRequest(0, new byte[0], null, isReverse, 10_000, 210_000, 1, true);
        assertThat(readValues(replica, request))
                .isEqualTo((isReverse ? values.reversed() : values).subList(10_000, 220_000));
    }

    @Test
    void failsOnlyReadsThatIncludeAnErrorRow() {
        var replica = new TestTables(ONE_COLUMN);
        LongStream.of(1, 2, 4).forEach(value -> insertRow(replica, value, 1));
        byte[] error = ChangeFormat.ERROR_CODEC.encode(new SqlError("22012", "division by zero"));
        replica.applyChange(2, ChangeFormat.ERROR_CHANNEL, KeyCodec.encodeValue(3L), error, 1);
        replica.applyChange(3, ChangeFormat.ERROR_CHANNEL, KeyCodec.encodeValue(3L), error, -1);
        replica.applyChange(4, ChangeFormat.ERROR_CHANNEL, new byte[0], error, 1);

        assertThat(readValues(replica, ReadRequest.ofPartition(0, 1))).containsExactly(1L, 2L, 4L);
        assertThat(readValues(replica, new ReadRequest(0, new byte[0], null, false, 0, 2, 2, true)))
                .containsExactly(1L, 2L);
        assertThat(readValues(replica, new ReadRequest(0, new byte[0], null, true, 0, 1, 2, true)))
                .containsExactly(4L);
        assertThatThrownBy(() -> readValues(replica, new ReadRequest(0, new byte[0], null, true, 0, 2, 2, true)))
                .hasMessage("division by zero");
        assertThat(readValues(replica, ReadRequest.ofPartition(0, 3))).containsExactly(1L, 2L, 4L);
        assertThatThrownBy(() -> readValues(replica, new ReadRequest(0, new byte[0], null, false, 0, 1, 4, true)))
                .hasMessage("division by zero");
    }

    @ParameterizedTest
    @CsvSource({
        "SMALLINT,-5",
        "INTEGER,-70000",
        "BIGINT,-9223372036854775808",
        "BIGINT,4000000000000000000",
        "NUMERIC,-0.050",
        "DOUBLE,1e100",
        "BOOLEAN,t",
        "TEXT,größe",
        "BYTEA,\\x00ff",
        "JSONB,[1]",
        "UUID,a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
        "DATE,1999-12-31",
        "TIME,01:02:03",
        "TIMESTAMP,infinity",
        "TIMESTAMP,2024-02-29 23:59:59.5",
        "TIMESTAMPTZ,2024-07-01 12:00:00.000001+00"
    })
    void writesDataRowsInBothFormats(TypeKind kind, String text) {
        SqlType type = SqlType.of(kind);
        ZoneId zone = ZoneId.of("Europe/Berlin");
        Object value = TextFormat.parse(text, type, zone);
        var replica = new TestTables(createLayout(type));
        insertRow(replica, value, 1);
        var shape = new ReadShape(0, List.of(0, 0), new RowEncoding.DataRows(List.of(false, true), zone.getId()));

        var message = new ByteReader(requireNonNull(replica.read(shape, ReadRequest.ofPartition(0, 1))));

        assertThat(message.readByte()).isEqualTo((byte) 'D');
        assertThat(message.readInt()).isEqualTo(message.array().length - 1);
        assertThat(message.readShort()).isEqualTo((short) 2);
        assertThat(new String(message.readBytes(message.readInt()), UTF_8))
                .isEqualTo(TextFormat.format(value, type, zone));
        assertThat(message.readBytes(message.readInt())).isEqualTo(BinaryFormat.encode(value, type));
        assertThat(message.remaining()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1,false", "2,false", "3,false", "4,false", "5,true"})
    void dataRowsOfRandomProjectionsMatchModelWhileLookupsChange(long seed, boolean hasWideRows) {
        Random random = new Random(seed);
        var model = new ViewModel(seed, hasWideRows);
        var replica = new TestTables(ViewModel.LAYOUT);
        List<SqlType> types = ViewModel.QUERY.types();
        List<List<Integer>> projections = List.of(
                IntStream.range(0, types.size()).boxed().toList(),
                List.of(2, 3, 0, 1, 4, 7, 3, 5),
                random.ints(4, 0, types.size()).boxed().toList());

        for (long cut = ViewModel.START_CUT; cut <= 100; cut++) {
            replica.applyCut(model.advanceCut(cut == ViewModel.START_CUT ? 1500 : 20, 0.7));
            replica.advanceRetention(cut - 2);
            if (cut % 20 == 0) {
                replica.checkpointAndEvict();
            }
            for (int i = 0; i < 60; i++) {
                long readCut = Math.max(ViewModel.START_CUT, cut - random.nextInt(3));
                ReadRequest request = i < 8
                        ? ViewModel.drawRequest(random, readCut, true)
                        : ViewModel.drawHeadRequest(random, readCut);
                List<Integer> columns = projections.get(random.nextInt(projections.size()));
                boolean isBinary = random.nextBoolean();
                var shape = new ReadShape(
                        0, columns, new RowEncoding.DataRows(Collections.nCopies(columns.size(), isBinary), "UTC"));
                List<Object[]> rows = Lists.transform(
                        PackedRows.decode(model.computeRows(request, readCut)),
                        row -> columns.stream().map(column -> row[column]).toArray());
                assertThat(replica.read(shape, request))
                        .as("columns %s at cut %s of %s", columns, readCut, cut)
                        .isEqualTo(encodeDataRows(rows, Lists.transform(columns, types::get), isBinary));
            }
        }
    }

    @Test
    void writesRowsThatAreWiderThanABatch() {
        var replica = new TestTables(createLayout(SqlType.TEXT));
        List<Object[]> rows = IntStream.range(0, 20)
                .mapToObj(power -> new Object[] {"x".repeat(1 << power)})
                .toList();
        rows.forEach(row -> insertRow(replica, row[0], 1));
        var shape = new ReadShape(0, List.of(0), new RowEncoding.DataRows(List.of(false), "UTC"));

        assertThat(replica.read(shape, ReadRequest.ofPartition(0, 1)))
                .isEqualTo(encodeDataRows(rows, List.of(SqlType.TEXT), false));
    }

    @Test
    void doesNotReserveTheSizeOfOneWideComputedRowForEveryRow() {
        long wideLength = 1 << 20;
        long[] lengths = LongStream.concat(LongStream.range(1, RowBatch.CAPACITY), LongStream.of(wideLength))
                .toArray();
        var replica = new TestTables(createLayout(SqlType.INTEGER));
        LongStream.of(lengths).forEach(length -> insertRow(replica, length, 1));
        Expression text = new Expression.Call(
                "repeat(text,int4)",
                List.of(new Expression.Literal("x", SqlType.TEXT), new Expression.Column(0, SqlType.INTEGER)),
                SqlType.TEXT);
        var shape = new ReadShape(0, Expressions.TRUE, List.of(text), new RowEncoding.DataRows(List.of(false), "UTC"));
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        // The first read loads the function registry.
        replica.read(shape, new ReadRequest(0, new byte[0], null, false, 0, 1, 1, true));

        long initialBytes = threads.getCurrentThreadAllocatedBytes();
        byte[] messages = replica.read(shape, ReadRequest.ofPartition(0, 1));
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - initialBytes;

        List<Object[]> rows = LongStream.of(lengths)
                .mapToObj(length -> new Object[] {"x".repeat((int) length)})
                .toList();
        assertThat(messages).isEqualTo(encodeDataRows(rows, List.of(SqlType.TEXT), false));
        assertThat(allocatedBytes).isLessThan(RowBatch.CAPACITY * wideLength);
    }

    @Test
    void excludesLookupHistoryFromRequiredMemory() {
        var replica = new TestTables(createLookupLayout());
        String key = "k".repeat(130_000);
        byte[] encodedKey = KeyCodec.encodeValue(key);
        insertRow(replica, key, 1);
        for (long cut = 2; cut <= 20; cut += 2) {
            byte[] row = RowCodec.encode(new Object[] {"version " + cut});
            replica.applyChange(cut, ChangeFormat.FIRST_LOOKUP_CHANNEL, encodedKey, row, 1);
            replica.applyChange(cut + 1, ChangeFormat.FIRST_LOOKUP_CHANNEL, encodedKey, row, -1);
        }
        var access = new BlockAccess(true, GuardedReader.DEFAULT_MEMORY_BYTES);
        var scanner = new PageScanner(access, TuningConfig.DEFAULT.viewPageEntries());
        var program =
                new ReadProgram(replica.tables.getLayout(), new ReadShape(0, List.of(1), new RowEncoding.StoredRows()));

        for (long cut = 2; cut <= 20; cut += 2) {
            var output = new ByteWriter();
            access.reset(program.memoryPerRowByte);
            var request = new ReadRequest(0, new byte[0], null, false, 0, 1, cut, true);
            scanner.scan(program, replica.tables, request, cut, output);

            assertThat(access.getRequiredMemoryBytes()).isZero();
            assertThat(PackedRows.decode(output.toByteArray()))
                    .extracting(row -> row[0])
                    .containsExactly("version " + cut);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void joinsWideLookupRowsOneAtATime(boolean isReverse) {
        var replica = new TestTables(createLookupLayout());
        List<Object> texts = new ArrayList<>();
        for (long key = 0; key < 100; key++) {
            texts.add(key + "x".repeat(key % 2 == 0 ? 0 : 512 << 10));
            insertRow(replica, key, 1);
            byte[] lookupRow = RowCodec.encode(new Object[] {texts.getLast()});
            replica.applyChange(1, ChangeFormat.FIRST_LOOKUP_CHANNEL, KeyCodec.encodeValue(key), lookupRow, 1);
        }
        var access = new BlockAccess(false, GuardedReader.DEFAULT_MEMORY_BYTES);
        var scanner = new PageScanner(access, TuningConfig.DEFAULT.viewPageEntries());
        var program =
                new ReadProgram(replica.tables.getLayout(), new ReadShape(0, List.of(1), new RowEncoding.StoredRows()));
        var output = new ByteWriter();

        for (ReadRequest next = new ReadRequest(0, new byte[0], null, isReverse, 5, 90, 1, true); next != null; ) {
            access.reset(program.memoryPerRowByte);
            next = scanner.scan(program, replica.tables, next, 1, output).next();
            assertThat(access.getBytes().length).isLessThan(6 << 20);
        }

        List<Object> expected = (isReverse ? texts.reversed() : texts).subList(5, 95);
        assertThat(PackedRows.decode(output.toByteArray()))
                .extracting(row -> row[0])
                .containsExactlyElementsOf(expected);
    }

    static IndexLayout createLookupLayout() {
        List<Expression> columns =
                List.of(new Expression.Column(0, SqlType.BIGINT), new Expression.Column(1, SqlType.TEXT));
        var lookup = new IndexLayout.Lookup(
                new Plan.Project(new Plan.Values(List.of(), List.of(SqlType.BIGINT, SqlType.TEXT)), columns),
                List.of(0),
                true,
                ViewModel.LAYOUT.lookups().getFirst().distribution());
        return new IndexLayout(ONE_COLUMN.spine(), ONE_COLUMN.keys(), List.of(lookup), columns);
    }

    static byte[] encodeDataRows(List<Object[]> rows, List<SqlType> types, boolean isBinary) {
        var messages = new ByteWriter();
        for (Object[] row : rows) {
            var body = new ByteWriter();
            body.writeShort(row.length);
            for (int i = 0; i < row.length; i++) {
                if (row[i] == null) {
                    body.writeInt(-1);
                    continue;
                }
                byte[] value = isBinary
                        ? BinaryFormat.encode(row[i], types.get(i))
                        : TextFormat.format(row[i], types.get(i), ZoneOffset.UTC)
                                .getBytes(UTF_8);
                body.writeInt(value.length);
                body.writeBytes(value);
            }
            messages.writeByte('D');
            messages.writeInt(Integer.BYTES + body.size());
            messages.writeBytes(body.toByteArray());
        }
        return messages.toByteArray();
    }

    static IndexLayout createLayout(SqlType type) {
        List<Expression> columns = List.of(new Expression.Column(0, type));
        return new IndexLayout(
                new Plan.Project(new Plan.Values(List.of(), List.of(type)), columns),
                List.of(SortKey.ascending(0)),
                List.of(),
                columns);
    }

    private static void insertRow(TestTables replica, Object value, int weight) {
        replica.applyChange(
                1,
                ChangeFormat.SPINE_CHANNEL,
                KeyCodec.encodeValue(value),
                RowCodec.encode(new Object[] {value}),
                weight);
    }

    private static List<Object> readValues(TestTables replica, ReadRequest request) {
        return PackedRows.decode(requireNonNull(replica.read(FIRST_COLUMN, request))).stream()
                .map(row -> requireNonNull(row[0]))
                .toList();
    }
}
