package io.lockstep.view.read;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.RowCodec;
import io.lockstep.view.read.ReadProgram.Field;
import io.lockstep.view.table.BlockAccess;
import io.lockstep.view.table.RowCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A few spine rows and their lookup rows, as offsets into the buffer of a {@link BlockAccess}. */
final class RowBatch {
    static final int CAPACITY = 32;

    /** A batch of very wide spine rows ends early. */
    static final int MAX_SPINE_BYTES = 256 << 10;

    static final int[] ALL_ROWS = IntStream.range(0, CAPACITY).toArray();

    private final BlockAccess access;
    private final int[] keyStarts = new int[CAPACITY];
    private final int[] keyEnds = new int[CAPACITY];
    private final int[] rowEnds = new int[CAPACITY];
    /** The multiplicity of each row, which is zero if an inner join has no match. */
    final long[] weights = new long[CAPACITY];

    /** Indexed by {@code source * CAPACITY + row}. */
    int[] rowOffsets = {};

    private int size;

    RowBatch(BlockAccess access) {
        this.access = access;
    }

    void reset(ReadProgram program) {
        size = 0;
        if (rowOffsets.length < program.sourceCount * CAPACITY) {
            rowOffsets = new int[program.sourceCount * CAPACITY];
        }
    }

    int size() {
        return size;
    }

    boolean isOversized() {
        return size > 0 && rowEnds[size - 1] > MAX_SPINE_BYTES;
    }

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

    boolean hasIndexKey(int row, ByteWriter key) {
        return Arrays.equals(access.getBytes(), keyStarts[row], keyEnds[row], key.array(), 0, key.size());
    }

    byte[] copyIndexKey(int row) {
        return Arrays.copyOfRange(access.getBytes(), keyStarts[row], keyEnds[row]);
    }

    /** Returns the index key followed by the spine row, which is unique. */
    byte[] copyEntryKey(int row) {
        return Arrays.copyOfRange(access.getBytes(), keyStarts[row], rowEnds[row]);
    }

    void add(RowCursor cursor, long weight) {
        add(cursor.getKeyStart(), cursor.getRowStart(), cursor.getRowEnd(), weight);
    }

    /** Replaces the batch by up to {@code maxSize} rows of {@code source}, and by fewer once {@code isOutOfWork}. Returns false if there are no more. */
    boolean fillFrom(ReadProgram program, EntrySource source, long maxSize, BooleanSupplier isOutOfWork) {
        List<IndexEntry> entries = new ArrayList<>(CAPACITY);
        long maxWorkBytes = access.getWorkBytes() - source.getSeekWorkBytes() + MAX_SPINE_BYTES;
        long byteCount = 0;
        IndexEntry entry;
        do {
            entry = source.pollEntry();
            if (entry != null) {
                entries.add(entry);
                byteCount += entry.bytes().length;
            }
        } while (entry != null
                && entries.size() < maxSize
                && byteCount <= MAX_SPINE_BYTES
                && access.getWorkBytes() - source.getSeekWorkBytes() <= maxWorkBytes
                && !isOutOfWork.getAsBoolean());
        load(program, entries);
        return entry != null;
    }

    /** Replaces the batch by as many leading {@code entries} as it takes. */
    void load(ReadProgram program, List<IndexEntry> entries) {
        reset(program);
        access.setSize(0);
        while (size < Math.min(CAPACITY, entries.size()) && !isOversized()) {
            IndexEntry entry = entries.get(size);
            int start = access.appendBytes(entry.bytes());
            add(start, start + entry.keyLength(), access.getSize(), entry.weight());
        }
    }

    private void add(int keyStart, int rowStart, int rowEnd, long weight) {
        keyStarts[size] = keyStart;
        keyEnds[size] = rowStart;
        rowOffsets[size] = rowStart;
        rowEnds[size] = rowEnd;
        weights[size++] = weight;
    }

    /** Adds a row that has only join keys, for {@link LookupJoiner#tryJoinEncodedValues}. */
    void addRow(int offset) {
        rowOffsets[size++] = offset;
    }
}
