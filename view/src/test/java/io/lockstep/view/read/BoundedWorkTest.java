package io.lockstep.view.read;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.view.Page;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.protocol.view.ReadShape;
import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.type.SqlType;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.PackedRows;
import io.lockstep.storage.RowCodec;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that the work and the memory of one page or one write step do not grow with the data. */
class BoundedWorkTest {
    private static final ReadShape FIRST_COLUMN = new ReadShape(0, List.of(0), new RowEncoding.StoredRows());

    private final TestTables replica = new TestTables(PageScannerTest.createLookupLayout());
    private final GuardedReader loopReader =
            new GuardedReader(replica.reclaimer, false, GuardedReader.DEFAULT_MEMORY_BYTES, TuningConfig.DEFAULT);

    @Test
    void endsPageWithinLongRunOfDeletedRows() {
        long rowCount = 100_000;
        String padding = "x".repeat(300);
        LongStream.rangeClosed(0, rowCount)
                .forEach(key -> changeRow(1, ChangeFormat.SPINE_CHANNEL, key, 1, key, padding));
        LongStream.range(0, rowCount).forEach(key -> changeRow(2, ChangeFormat.SPINE_CHANNEL, key, -1, key, padding));

        changeRow(2, ChangeFormat.FIRST_LOOKUP_CHANNEL, rowCount, 1, "joined");

        Page page = requireNonNull(readOnLoop(FIRST_COLUMN, 2));

        assertThat(page.rowCount()).isZero();
        assertThat(PackedRows.decode(requireNonNull(replica.read(FIRST_COLUMN, requireNonNull(page.next())))))
                .containsExactly(new Object[] {rowCount});
    }

    @Test
    void endsPageOfHashesAfterFewWideRows() {
        changeRow(1, ChangeFormat.FIRST_LOOKUP_CHANNEL, 1, 1, "x".repeat(500_000));
        changeRow(1, ChangeFormat.SPINE_CHANNEL, 1, 1000, 1L);

        Page page = requireNonNull(readOnLoop(new ReadShape(0, List.of(1), new RowEncoding.RowHashes()), 1));

        assertThat(page.rowCount()).isBetween(1, 5);
    }

    @Test
    void leavesEventLoopOnlyIfWideColumnIsRead() {
        int rowBytes = 5 << 20;
        changeRow(1, ChangeFormat.FIRST_LOOKUP_CHANNEL, 1, 1, "x".repeat(rowBytes));
        changeRow(1, ChangeFormat.SPINE_CHANNEL, 1, 1, 1L);

        assertThat(requireNonNull(readOnLoop(FIRST_COLUMN, 1)).rowCount()).isOne();
        assertThat(readOnLoop(new ReadShape(0, List.of(1), new RowEncoding.StoredRows()), 1))
                .isNull();
        assertThat(loopReader.getRequiredMemoryBytes()).isBetween(3L * rowBytes, 4L * rowBytes);
    }

    @Test
    void repeatedLookupColumnDoesNotWidenEveryRow() {
        int columnCount = 200;
        for (long key = 0; key < 32; key++) {
            changeRow(1, ChangeFormat.FIRST_LOOKUP_CHANNEL, key, 1, "x".repeat(key == 0 ? 8000 : 1));
            changeRow(1, ChangeFormat.SPINE_CHANNEL, key, 1, key);
        }
        var shape = new ReadShape(
                0,
                Collections.nCopies(columnCount, 1),
                new RowEncoding.DataRows(Collections.nCopies(columnCount, false), "UTC"));
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long previousBytes = threads.getCurrentThreadAllocatedBytes();
        byte[] messages = requireNonNull(replica.read(shape, ReadRequest.ofPartition(0, 1)));
        assertThat(threads.getCurrentThreadAllocatedBytes() - previousBytes).isLessThan(32L * messages.length);
        assertThat(messages.length).isEqualTo(32 * 7 + columnCount * (32 * 4 + 8000 + 31));
    }

    @Test
    void requiredMemoryOfRepeatedColumnFollowsItsRow() {
        changeRow(1, ChangeFormat.FIRST_LOOKUP_CHANNEL, 1, 1, "x".repeat(8000));
        changeRow(1, ChangeFormat.SPINE_CHANNEL, 1, 1, 1L);
        assertThat(readOnLoop(new ReadShape(0, Collections.nCopies(1000, 1), new RowEncoding.StoredRows()), 1))
                .isNull();
        assertThat(loopReader.getRequiredMemoryBytes()).isBetween(2 * 8_000_000L, 3 * 8_000_000L);
    }

    @Test
    void keepsDirectorySmallWhenRowsChangeAtTheirEnd() {
        String body = "x".repeat(4000);
        for (long key = 0; key < 1000; key++) {
            changeRow(1, ChangeFormat.SPINE_CHANNEL, key, 1, key, body, 1L);
        }
        for (long key = 0; key < 1000; key++) {
            changeRow(2, ChangeFormat.SPINE_CHANNEL, key, -1, key, body, 1L);
            changeRow(2, ChangeFormat.SPINE_CHANNEL, key, 1, key, body, 2L);
        }

        assertThat(replica.tables.getUnevictableBytes()).isLessThan(1000 * 200);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100_000})
    void keepsMetadataOfNarrowRowsSmall(int rowsPerKey) {
        long rowCount = 100_000;
        LongStream.range(0, rowCount).forEach(id -> changeRow(1, ChangeFormat.SPINE_CHANNEL, id / rowsPerKey, 1, id));

        assertThat(replica.tables.getUnevictableBytes()).isLessThan(rowCount * (rowsPerKey == 1 ? 3 : 1));
    }

    @Test
    void requestsOnlyItsQuotaOfEvictedBlocks() {
        int quotaBytes = 100_000;
        ByteWriter deletions = new ByteWriter();
        for (long key = 0; key < 1000; key++) {
            changeRow(1, ChangeFormat.FIRST_LOOKUP_CHANNEL, key, 1, "x".repeat(8000));
            ChangeFormat.writeChange(
                    deletions, ChangeFormat.FIRST_LOOKUP_CHANNEL, KeyCodec.encodeValue(key), new byte[0], -1);
        }
        replica.checkpointAndEvict();
        replica.checkpointAndEvict();
        replica.tables.addFrame(new Frame(2, 2, 0, true, deletions.toByteArray()));

        assertThat(replica.tables.applyPendingChanges(quotaBytes, () -> false)).isFalse();
        assertThat(replica.tables.getMissingBlocks().stream()
                        .mapToInt(block -> replica.getBlockLength(block.diskId()))
                        .sum())
                .isBetween(quotaBytes, 2 * quotaBytes);
    }

    @Test
    void truncatesWideErrorAndRetractsIt() {
        byte[] error = ChangeFormat.ERROR_CODEC.encode(new SqlError("22P02", "invalid " + "x".repeat(1 << 20)));
        replica.applyChange(1, ChangeFormat.ERROR_CHANNEL, new byte[0], error, 1);
        replica.applyChange(2, ChangeFormat.ERROR_CHANNEL, new byte[0], error, -1);

        assertThatThrownBy(() -> readOnLoop(FIRST_COLUMN, 1)).hasMessage("invalid " + "x".repeat(1013) + "...");
        assertThat(requireNonNull(readOnLoop(FIRST_COLUMN, 2)).rowCount()).isZero();
    }

    @Test
    void limitsExpressionWorkOnEventLoop() {
        LongStream.range(0, 1000).forEach(key -> changeRow(1, ChangeFormat.SPINE_CHANNEL, key, 1, key));
        LongStream.range(0, 1000).forEach(key -> changeRow(1, ChangeFormat.FIRST_LOOKUP_CHANNEL, key, 1, "x"));

        assertThat(requireNonNull(readOnLoop(createCostlyShape(30_000), 1)).rowCount())
                .isBetween(1, 100);
        assertThat(readOnLoop(createCostlyShape(3_000_000), 1)).isNull();
        assertThat(loopReader.isTooCostly()).isTrue();
        var request = new ReadRequest(0, new byte[0], null, true, 3, 40, 1, true);
        assertThat(replica.read(createCostlyShape(3_000_000), request)).isEqualTo(replica.read(FIRST_COLUMN, request));
        assertThat(replica.read(createCostlyShape(30_000), request)).isEqualTo(replica.read(FIRST_COLUMN, request));
    }

    /** Returns {@link #FIRST_COLUMN} with a filter that accepts every row. */
    private static ReadShape createCostlyShape(long repeatCount) {
        Expression text = new Expression.Column(1, SqlType.TEXT);
        Expression repeated = new Expression.Call(
                "repeat(text,int4)", List.of(text, new Expression.Literal(repeatCount, SqlType.INTEGER)), SqlType.TEXT);
        return new ReadShape(
                0,
                new Expression.Comparison(ComparisonOperator.NOT_EQUAL, repeated, text),
                FIRST_COLUMN.outputs(),
                FIRST_COLUMN.encoding());
    }

    private void changeRow(long cut, int channel, long key, long weight, Object... row) {
        replica.applyChange(cut, channel, KeyCodec.encodeValue(key), RowCodec.encode(row), weight);
    }

    private @Nullable Page readOnLoop(ReadShape shape, long cut) {
        return loopReader.read(
                new ReadProgram(replica.tables.getLayout(), shape),
                replica.tables,
                ReadRequest.ofPartition(0, cut),
                cut,
                new ByteWriter());
    }
}
