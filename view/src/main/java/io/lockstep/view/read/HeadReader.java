package io.lockstep.view.read;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import io.lockstep.view.read.ReadProgram.Field;
import io.lockstep.view.read.ReadProgram.Fragment;
import io.lockstep.view.table.BlockAccess;
import io.lockstep.view.table.EncodedHead;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.OverflowTable;
import io.lockstep.view.table.RowCursor;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Reads the first rows of one leading key value, for one reader. It keeps their spine columns encoded in an {@link EncodedHead},
 * so a page encodes only the rows that are new, and joins each row to the current values of its lookups.
 *
 * <pre>
 * value   first and last index key, byte row count, byte whether those are all rows of the key, rows
 * row     short length of the join keys, short length of the columns, packed join keys, encoded columns
 * </pre>
 */
final class HeadReader {

    /** The result of a read that needs the {@link PageScanner}. */
    static final int DECLINED = -1;

    private static final int ROW_HEADER_BYTES = 2 * Short.BYTES;

    /** Rows of more than this size together would not fit in a slot. */
    private static final int MAX_STORED_BYTES = 8 << 10;

    /** A key of an index on one column usually has fewer rows, so a read of all its rows tries the head too. */
    private static final int UNLIMITED_READ_ROW_COUNT = 4;

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private final BlockAccess access;
    private final RowCursor cursor;
    private final RowBatch batch;
    private final LookupJoiner joiner;
    private final EncodedHead head = new EncodedHead();
    private final DataRowBatch messages = new DataRowBatch();
    private final ByteWriter cachedValue = new ByteWriter();
    private final ByteWriter newValue = new ByteWriter();
    private final int[] columnStarts = new int[RowBatch.CAPACITY];
    private final int[] columnEnds = new int[RowBatch.CAPACITY];

    // Indexed by fragment and row.
    private int[][] fragmentStarts = {};
    private int[][] fragmentEnds = {};

    HeadReader(BlockAccess access, RowCursor cursor, RowBatch batch, LookupJoiner joiner) {
        this.access = access;
        this.cursor = cursor;
        this.batch = batch;
        this.joiner = joiner;
    }

    /** Appends the whole result of {@code request} and returns its row count, or appends nothing and returns {@link #DECLINED}. */
    int tryRead(ReadProgram program, IndexTables tables, ReadRequest request, long cut, ByteWriter output) {
        HeadProgram headProgram = program.headProgram;
        if (headProgram == null
                || !isHeadRequest(tables, request)
                || !head.trySelectSlot(
                        tables.getSpine(),
                        request.isReverse() ? headProgram.reverseFormat() : headProgram.format(),
                        program,
                        request.from())) {
            return DECLINED;
        }
        int limit = getRowLimit(request);
        boolean isCached = head.tryCopyValue(request.from(), cut, access)
                && (getRowCount(access.getBytes()) >= limit || hasAllRows(access.getBytes()));
        if (!isCached || head.hasNewFirstRows()) {
            cachedValue.reset();
            cachedValue.writeBytes(access.getBytes(), 0, isCached ? access.getSize() : 0);
            if (!tryBuildValue(program, tables, request, cut)) {
                return DECLINED;
            }
            access.setSize(0);
            access.appendBytes(newValue.array(), 0, newValue.size());
            newValue.resetAndTrim();
        }
        byte[] value = access.getBytes();
        if (limit < request.limit() && !hasAllRows(value)) {
            return DECLINED;
        }
        int rowCount = (int) Math.min(request.limit(), getRowCount(value));
        addRowsToBatch(program, value, rowCount);
        if (!joiner.tryJoinEncodedValues(program, headProgram.stages(), tables, cut)) {
            return DECLINED;
        }
        writeMessages(program, headProgram, rowCount, output);
        return rowCount;
    }

    /** Returns the limit of a read that uses all the cached rows of {@code key}, or 0 if it has no value at {@code cut}. */
    int findCachedLimit(ReadProgram program, IndexTables tables, EncodedHead.Format format, byte[] key, long cut) {
        if (!head.trySelectSlot(tables.getSpine(), format, program, key) || !head.tryCopyValue(key, cut, access)) {
            return 0;
        }
        return hasAllRows(access.getBytes()) ? RowBatch.CAPACITY : getRowCount(access.getBytes());
    }

    private static boolean isHeadRequest(IndexTables tables, ReadRequest request) {
        return (request.limit() <= RowBatch.CAPACITY
                        || tables.getLayout().keys().size() == 1)
                && request.offset() == 0
                && !tables.mayHaveErrors()
                && tables.getSpine().isRangeOfLeadingValue(request.from(), request.to());
    }

    private static int getRowLimit(ReadRequest request) {
        return request.limit() <= RowBatch.CAPACITY ? (int) request.limit() : UNLIMITED_READ_ROW_COUNT;
    }

    private static int getRowCount(byte[] value) {
        return value[getFirstRowOffset(value) - 2];
    }

    private static boolean hasAllRows(byte[] value) {
        return value[getFirstRowOffset(value) - 1] != 0;
    }

    private static int getFirstRowOffset(byte[] value) {
        return value[0] + value[value[0] + 1] + 4;
    }

    /** Sets {@link #newValue} to the stored rows before {@link #cachedValue}, which may be empty, followed by the first of its rows. */
    private boolean tryBuildValue(ReadProgram program, IndexTables tables, ReadRequest request, long cut) {
        byte[] cached = cachedValue.array();
        int cachedCount = cachedValue.size() == 0 ? 0 : getRowCount(cached);
        int maxCount = Math.max(getRowLimit(request), cachedCount);
        if (cachedCount > 0 && request.isReverse()) {
            cursor.open(
                    tables.getSpine(),
                    KeyCodec.prefixEnd(Arrays.copyOfRange(cached, 1, 1 + cached[0])),
                    request.to(),
                    true,
                    cut);
        } else if (cachedCount > 0) {
            cursor.openBeforeKey(tables.getSpine(), request.from(), cached, 1, 1 + cached[0], cut);
        } else {
            cursor.open(tables.getSpine(), request.from(), request.to(), request.isReverse(), cut);
        }
        if (!tryFillBatch(program, maxCount)) {
            return false;
        }
        int keptCount = Math.min(cachedCount, maxCount - batch.size());
        newValue.reset();
        if (batch.size() == 0 && cachedCount > 0) {
            newValue.writeBytes(cached, 0, 1 + cached[0]);
        } else {
            writeIndexKey(0);
        }
        if (cachedCount > 0 && batch.size() < maxCount) {
            newValue.writeBytes(cached, 1 + cached[0], 1 + cached[1 + cached[0]]);
        } else {
            writeIndexKey(maxCount - 1);
        }
        newValue.writeByte(batch.size() + keptCount);
        newValue.writeBoolean(batch.size() + cachedCount < maxCount);
        if (batch.size() > 0 && !tryEncodeRows(requireNonNull(program.headProgram))) {
            return false;
        }
        appendCachedRows(keptCount);
        if (cursor.getLastCut() <= cut) {
            head.tryStoreValue(request.from(), cut, newValue);
        }
        return true;
    }

    /** Appends the index key of a row of the batch, or an empty key if there is no such row. */
    private void writeIndexKey(int row) {
        newValue.writeByte(row < batch.size() ? batch.getIndexKeyLength(row) : 0);
        if (row < batch.size()) {
            batch.writeIndexKey(row, newValue);
        }
    }

    /** Returns false if the rows are wide, or the read has missed or met a long run of deleted rows. */
    private boolean tryFillBatch(ReadProgram program, int maxCount) {
        batch.reset(program);
        long storedBytes = 0;
        while (batch.size() < maxCount && cursor.next()) {
            storedBytes += cursor.getRowEnd() - cursor.getKeyStart();
            if (cursor.getWeight() == 0
                    || storedBytes * program.maxFieldCopies > MAX_STORED_BYTES
                    || cursor.getRowStart() - cursor.getKeyStart() > EncodedHead.MAX_INDEX_KEY_BYTES
                    || OverflowTable.isReference(access.getBytes(), cursor.getRowStart())) {
                return false;
            }
            for (long copy = 0; copy < cursor.getWeight() && batch.size() < maxCount; copy++) {
                batch.add(cursor, 1);
            }
        }
        return !access.hasMissed();
    }

    private boolean tryEncodeRows(HeadProgram program) {
        int count = batch.size();
        Field[] fields = program.columnFields();
        messages.start(count, fields.length);
        for (int i = 0; i < fields.length; i++) {
            if (i == 0 || fields[i].index() != fields[i - 1].index() + 1) {
                batch.locateFields(fields[i], RowBatch.ALL_ROWS, count, messages.fieldOffsets);
            }
            program.encoders()[i].write(messages, access.getBytes());
        }
        for (int row = 0; row < count; row++) {
            int start = newValue.size();
            newValue.writeInt(0);
            for (Field field : program.keyFields()) {
                int offset = batch.getFieldOffset(field, row);
                newValue.writeBytes(access.getBytes(), offset, RowCodec.skipField(access.getBytes(), offset) - offset);
            }
            int keysEnd = newValue.size();
            messages.writeColumns(row, newValue);
            if (newValue.size() > Short.MAX_VALUE) {
                return false;
            }
            newValue.setInt(start, ((keysEnd - start - ROW_HEADER_BYTES) << Short.SIZE) | (newValue.size() - keysEnd));
        }
        return true;
    }

    private void appendCachedRows(int count) {
        if (count > 0) {
            byte[] cached = cachedValue.array();
            int start = getFirstRowOffset(cached);
            int end = start;
            for (int row = 0; row < count; row++) {
                int lengths = (int) INTS.get(cached, end);
                end += ROW_HEADER_BYTES + (lengths >> Short.SIZE) + (short) lengths;
            }
            newValue.writeBytes(cached, start, end - start);
        }
    }

    private void addRowsToBatch(ReadProgram program, byte[] value, int count) {
        batch.reset(program);
        for (int row = 0, offset = getFirstRowOffset(value); row < count; row++) {
            int lengths = (int) INTS.get(value, offset);
            batch.addRow(offset + ROW_HEADER_BYTES);
            offset += ROW_HEADER_BYTES + (lengths >> Short.SIZE);
            columnStarts[row] = offset;
            offset += (short) lengths;
            columnEnds[row] = offset;
        }
    }

    private void writeMessages(ReadProgram program, HeadProgram headProgram, int rowCount, ByteWriter output) {
        Fragment[] fragments = headProgram.fragments();
        if (fragmentStarts.length < fragments.length) {
            fragmentStarts = new int[fragments.length][RowBatch.CAPACITY];
            fragmentEnds = new int[fragments.length][RowBatch.CAPACITY];
        }
        for (int i = 0; i < fragments.length; i++) {
            if (fragments[i].lookupIndex() == HeadProgram.SPINE) {
                System.arraycopy(columnStarts, 0, fragmentStarts[i], 0, rowCount);
                System.arraycopy(columnEnds, 0, fragmentEnds[i], 0, rowCount);
                DataRowBatch.selectColumns(
                        access.getBytes(),
                        fragments[i],
                        headProgram.encoders().length,
                        rowCount,
                        fragmentStarts[i],
                        fragmentEnds[i]);
            } else {
                joiner.tryLocateFragment(
                        program, fragments[i], RowBatch.ALL_ROWS, rowCount, fragmentStarts[i], fragmentEnds[i]);
            }
        }
        DataRowBatch.concatenateFragments(
                access.getBytes(),
                fragmentStarts,
                fragmentEnds,
                fragments.length,
                rowCount,
                program.columnCount,
                output);
    }
}
