package io.lockstep.view.read;

import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.RowCodec;
import io.lockstep.view.memory.Prefetcher;
import io.lockstep.view.read.ReadProgram.Field;
import io.lockstep.view.read.ReadProgram.Probe;
import io.lockstep.view.table.BlockAccess;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.LookupBatch;
import io.lockstep.view.table.LookupTable;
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

    /** Encoding the columns of one join key separately pays from this many rows. */
    private static final int MIN_ENCODED_ROWS = 3;

    /** Wider lookup rows are not worth caching, and are encoded only as far as the page goes. */
    private static final int MAX_ENCODED_ROW_BYTES = 512;

    static final int[] ALL_ROWS = IntStream.range(0, CAPACITY).toArray();

    private final BlockAccess access;
    private final int[] keyStarts = new int[CAPACITY];
    private final int[] keyEnds = new int[CAPACITY];
    private final int[] rowEnds = new int[CAPACITY];
    private final long[] weights = new long[CAPACITY];

    private final Prefetcher prefetcher = new Prefetcher();
    private final DataRowBatch encodedValues = new DataRowBatch();
    private final ByteWriter encodedValue = new ByteWriter();

    /** The offset of each field of a join key, by row. */
    private int[][] keyOffsets = {};

    /** Indexed by {@link Probe#lookupIndex}. */
    private LookupBatch[] lookups = {};

    /** Whether a probe has the values of its {@link LookupEncoding} instead of rows. */
    private boolean[] isEncoded = {};

    /** Indexed by {@code source * CAPACITY + row}. */
    private int[] rowOffsets = {};

    private int size;
    private int joinedBytes;
    private boolean hasAllValues;

    RowBatch(BlockAccess access) {
        this.access = access;
    }

    void reset(ReadProgram program) {
        size = 0;
        if (rowOffsets.length < program.sourceCount * CAPACITY) {
            rowOffsets = new int[program.sourceCount * CAPACITY];
            lookups = new LookupBatch[program.sourceCount - 1];
            isEncoded = new boolean[lookups.length];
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

    /** Sets the range of {@code fragment} for each of the first {@code count} {@code rows}. Returns false if its probe has rows instead of encoded values. */
    boolean tryLocateFragment(
            ReadProgram program, ReadProgram.Fragment fragment, int[] rows, int count, int[] starts, int[] ends) {
        if (!isEncoded[fragment.lookupIndex()]) {
            return false;
        }
        lookups[fragment.lookupIndex()].locateValues(rows, count, starts, ends);
        int columnCount =
                requireNonNull(program.lookupEncodings[fragment.lookupIndex()]).getColumnCount();
        DataRowBatch.selectColumns(access.getBytes(), fragment, columnCount, count, starts, ends);
        return true;
    }

    /** Removes what was appended to the buffer after {@link #tryJoinLookups}. */
    void releaseComputedFields() {
        access.setSize(joinedBytes);
    }

    @Nullable
    Object readValue(Field field, int row) {
        return RowCodec.readValue(access.getBytes(), getFieldOffset(field, row));
    }

    int getIndexKeyLength(int row) {
        return keyEnds[row] - keyStarts[row];
    }

    void writeIndexKey(int row, ByteWriter output) {
        output.writeBytes(access.getBytes(), keyStarts[row], getIndexKeyLength(row));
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

    /** Adds a row that has only join keys, for {@link #tryJoinEncodedValues}. */
    void addRow(int offset) {
        rowOffsets[size++] = offset;
    }

    /** Returns true if every row has got an encoded value from every probe. */
    boolean tryJoinEncodedValues(ReadProgram program, Probe[][] stages, IndexTables tables, long cut) {
        hasAllValues = true;
        return tryRunProbes(program, stages, tables, cut, access.appendBytes(program.nullRow), true) && hasAllValues;
    }

    /**
     * Waits for memory one to three times per stage, whatever the number of rows and tables.
     * Returns false if the read has missed, or the rows are too large to hold together or exceed the memory limit.
     */
    boolean tryJoinLookups(ReadProgram program, IndexTables tables, long cut) {
        int nullRowOffset = access.appendBytes(program.nullRow);
        boolean mayOverflow = tables.getOverflow().mayHaveRows();
        if (mayOverflow && !tryLoadOverflowRows(program, tables, 0)) {
            return false;
        }
        boolean isJoined = tryRunProbes(program, program.stages, tables, cut, nullRowOffset, size >= MIN_ENCODED_ROWS);
        joinedBytes = access.getSize();
        return isJoined && access.fitsMemoryLimit(0);
    }

    private boolean tryRunProbes(
            ReadProgram program,
            Probe[][] stages,
            IndexTables tables,
            long cut,
            int nullRowOffset,
            boolean prefersValues) {
        for (Probe[] stage : stages) {
            for (Probe probe : stage) {
                startProbe(
                        probe,
                        tables.getLookup(probe.lookupIndex()),
                        prefersValues ? program.lookupEncodings[probe.lookupIndex()] : null);
            }
            for (Probe probe : stage) {
                lookups[probe.lookupIndex()].addAddresses(prefetcher);
            }
            prefetcher.loadAll();
            for (Probe probe : stage) {
                if (!tryFinishProbe(program, probe, tables, cut, nullRowOffset)) {
                    return false;
                }
            }
        }
        return true;
    }

    private void startProbe(Probe probe, LookupTable table, @Nullable LookupEncoding encoding) {
        Field[] keyFields = probe.keyFields();
        if (keyOffsets.length < keyFields.length) {
            keyOffsets = new int[keyFields.length][CAPACITY];
        }
        int keyRowCount = probe.hasSingleKey() ? Math.min(size, 1) : size;
        for (int i = 0; i < keyFields.length; i++) {
            locateFields(keyFields[i], ALL_ROWS, keyRowCount, keyOffsets[i]);
        }
        LookupBatch keys = lookups[probe.lookupIndex()];
        keys.setKeys(keyOffsets, keyFields.length, keyRowCount);
        if (keyRowCount < size) {
            keys.repeatFirstKey(size);
        }

        isEncoded[probe.lookupIndex()] = encoding != null;
        // A single key is usually the page's own, whose bucket is already fetched and changes as often as it is read.
        if (encoding == null || keys.getKeyCount() < 2 || !keys.tryLocateSlots(table, encoding.getFormat())) {
            keys.locateBuckets(table);
        }
    }

    private boolean tryFinishProbe(ReadProgram program, Probe probe, IndexTables tables, long cut, int nullRowOffset) {
        LookupTable table = tables.getLookup(probe.lookupIndex());
        LookupBatch keys = lookups[probe.lookupIndex()];
        boolean mayOverflow = tables.getOverflow().mayHaveRows();
        keys.readSlots(table, cut, prefetcher);
        if (!keys.tryFindRows(table, cut, nullRowOffset)) {
            return false;
        }
        if (!isEncoded[probe.lookupIndex()]) {
            for (ReadProgram.Join join : probe.joins()) {
                assignRows(join, keys, nullRowOffset);
                if (mayOverflow && !tryLoadOverflowRows(program, tables, join.source())) {
                    return false;
                }
            }
            return true;
        }
        if (keys.getFoundBytes() > MAX_ENCODED_ROW_BYTES * keys.getKeyCount()
                || (mayOverflow && hasOverflowRow(program, probe, keys))) {
            isEncoded[probe.lookupIndex()] = false;
            hasAllValues = false;
            keys.markAllUnresolved();
            keys.locateBuckets(table);
            return tryFinishProbe(program, probe, tables, cut, nullRowOffset);
        }
        if (keys.getUnresolvedCount() > 0) {
            requireNonNull(program.lookupEncodings[probe.lookupIndex()])
                    .encodeValues(keys, nullRowOffset, cut, access, encodedValues, encodedValue);
        }
        if (keys.hasEmptyValue()) {
            hasAllValues = false;
            for (int row = 0; row < size; row++) {
                weights[row] = keys.isValueEmpty(row) ? 0 : weights[row];
            }
        }
        return true;
    }

    private boolean hasOverflowRow(ReadProgram program, Probe probe, LookupBatch keys) {
        for (ReadProgram.Join join : probe.joins()) {
            for (int i = 0; i < keys.getUnresolvedCount() && program.fieldCountsBySource[join.source()] > 0; i++) {
                if (OverflowTable.isReference(access.getBytes(), keys.getUnresolvedRowOffset(i, join.member()))) {
                    return true;
                }
            }
        }
        return false;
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
