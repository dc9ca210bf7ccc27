package io.lockstep.view.read;

import io.lockstep.storage.RowCodec;
import io.lockstep.view.read.ReadProgram.Field;
import io.lockstep.view.read.ReadProgram.Probe;
import io.lockstep.view.table.BlockAccess;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.LookupBatch;
import io.lockstep.view.table.OverflowTable;
import io.lockstep.view.table.RowCursor;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A few spine rows and their lookup rows, as offsets into the buffer of a {@link BlockAccess}. */
final class RowBatch {
    static final int CAPACITY = 32;

    /** A batch of very wide spine rows ends early. */
    private static final int MAX_SPINE_BYTES = 256 << 10;

    private static final int[] ALL_ROWS = IntStream.range(0, CAPACITY).toArray();

    private final BlockAccess access;
    private final int[] keyStarts = new int[CAPACITY];
    private final int[] keyEnds = new int[CAPACITY];
    private final int[] rowEnds = new int[CAPACITY];
    private final long[] weights = new long[CAPACITY];
    private final int[] keyOffsets = new int[CAPACITY];

    /** One for each {@link Probe} of a stage. */
    private LookupBatch[] lookups = {};

    /** Indexed by {@code source * CAPACITY + row}. */
    private int[] rowOffsets = {};

    private int size;
    private int joinedBytes;

    RowBatch(BlockAccess access) {
        this.access = access;
    }

    void reset(ReadProgram program) {
        size = 0;
        if (rowOffsets.length < program.sourceCount * CAPACITY) {
            rowOffsets = new int[program.sourceCount * CAPACITY];
            lookups = new LookupBatch[program.sourceCount - 1];
            Arrays.setAll(lookups, _ -> new LookupBatch(access, CAPACITY));
        }
    }

    int size() {
        return size;
    }

    boolean isOversized() {
        return size > 0 && rowEnds[size - 1] > MAX_SPINE_BYTES;
    }

    /** Returns the multiplicity of a row, which is zero if an inner join has no match. */
    long getWeight(int row) {
        return weights[row];
    }

    int getFieldOffset(Field field, int row) {
        return RowCodec.skipFields(access.getBytes(), rowOffsets[field.source() * CAPACITY + row], field.index());
    }

    /** Sets the first {@code count} {@code offsets} to those of a field in the given {@code rows}. */
    void locateFields(Field field, int[] rows, int count, int[] offsets) {
        byte[] bytes = access.getBytes();
        int[] starts = rowOffsets;
        int base = field.source() * CAPACITY;
        for (int i = 0; i < count; i++) {
            offsets[i] = starts[base + rows[i]];
        }
        for (int skipped = 0; skipped < field.index(); skipped++) {
            for (int i = 0; i < count; i++) {
                offsets[i] = RowCodec.skipField(bytes, offsets[i]);
            }
        }
    }

    /** Removes what was appended to the buffer after {@link #tryJoinLookups}. */
    void releaseComputedFields() {
        access.truncate(joinedBytes);
    }

    @Nullable
    Object readValue(Field field, int row) {
        return RowCodec.readValue(access.getBytes(), getFieldOffset(field, row));
    }

    byte[] copyIndexKey(int row) {
        return Arrays.copyOfRange(access.getBytes(), keyStarts[row], keyEnds[row]);
    }

    /** Returns the index key followed by the spine row, which is unique. */
    byte[] copyEntryKey(int row) {
        return Arrays.copyOfRange(access.getBytes(), keyStarts[row], rowEnds[row]);
    }

    void add(RowCursor cursor, long weight) {
        keyStarts[size] = cursor.getKeyStart();
        keyEnds[size] = cursor.getRowStart();
        rowOffsets[size] = cursor.getRowStart();
        rowEnds[size] = cursor.getRowEnd();
        weights[size++] = weight;
    }

    /**
     * Waits for memory twice per stage, whatever the number of rows and tables: for the slots, then for the buckets.
     * Returns false if the read has missed, or the rows are too large to hold together or exceed the memory limit.
     */
    boolean tryJoinLookups(ReadProgram program, IndexTables tables, long cut) {
        int nullRowOffset = access.appendBytes(program.nullRow);
        boolean mayOverflow = tables.getOverflow().mayHaveRows();
        if (mayOverflow && !tryLoadOverflowRows(program, tables, 0)) {
            return false;
        }
        for (Probe[] stage : program.stages) {
            for (int i = 0; i < stage.length; i++) {
                addKeys(stage[i].keyFields(), lookups[i]);
            }
            for (int i = 0; i < stage.length; i++) {
                lookups[i].loadSlots(tables.getLookup(stage[i].lookupIndex()));
            }
            for (int i = 0; i < stage.length; i++) {
                lookups[i].prefetchBuckets();
            }
            for (int i = 0; i < stage.length; i++) {
                if (!lookups[i].tryFindRows(tables.getLookup(stage[i].lookupIndex()), cut, nullRowOffset)) {
                    return false;
                }
                for (ReadProgram.Join join : stage[i].joins()) {
                    assignRows(join, lookups[i], nullRowOffset);
                    if (mayOverflow && !tryLoadOverflowRows(program, tables, join.source())) {
                        return false;
                    }
                }
            }
        }
        joinedBytes = access.getSize();
        return access.fitsMemoryLimit(0);
    }

    /** Replaces the references among the rows of {@code source} by the fields that {@code program} reads. */
    private boolean tryLoadOverflowRows(ReadProgram program, IndexTables tables, int source) {
        int fieldCount = program.fieldCountsBySource[source];
        for (int i = source * CAPACITY; fieldCount > 0 && i < source * CAPACITY + size; i++) {
            int referenceOffset = rowOffsets[i];
            if (OverflowTable.isReference(access.getBytes(), referenceOffset)) {
                rowOffsets[i] = access.getSize();
                if (!access.tryAppendOverflowRow(tables.getOverflow(), referenceOffset, fieldCount)) {
                    return false;
                }
            }
        }
        return true;
    }

    private void addKeys(Field[] keyFields, LookupBatch keys) {
        if (keyFields.length == 1) {
            locateFields(keyFields[0], ALL_ROWS, size, keyOffsets);
            if (keys.trySetIntegerKeys(keyOffsets, size)) {
                return;
            }
        }
        keys.clearKeys();
        @Nullable Object[] values = new Object[keyFields.length];
        for (int row = 0; row < size; row++) {
            for (int i = 0; i < values.length; i++) {
                values[i] = readValue(keyFields[i], row);
            }
            keys.addKey(values);
        }
    }

    private void assignRows(ReadProgram.Join join, LookupBatch keys, int nullRowOffset) {
        int base = join.source() * CAPACITY;
        if (keys.copyRowOffsets(join.member(), rowOffsets, base) == nullRowOffset && join.isInner()) {
            for (int row = 0; row < size; row++) {
                if (rowOffsets[base + row] == nullRowOffset) {
                    weights[row] = 0;
                }
            }
        }
    }
}
