package io.lockstep.view.read;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.FieldType;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import io.lockstep.view.table.BlockAccess;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.LookupBatch;
import io.lockstep.view.table.LookupTable;
import io.lockstep.view.table.RowCursor;
import java.util.Arrays;

/** A few spine rows and their lookup rows, as references into blocks. */
final class RowBatch {
    static final int CAPACITY = 32;
    private static final int NULL_KEY = -1;

    private final LookupBatch lookups;
    private final int[] keyStarts = new int[CAPACITY];
    private final int[] rowEnds = new int[CAPACITY];
    private final long[] weights = new long[CAPACITY];
    private final int[] lookupKeyIndexes = new int[CAPACITY];
    /** Element {@code source * CAPACITY + row} of these two arrays locates one stored row. */
    private byte[][] rowArrays = new byte[CAPACITY][];

    private int[] rowStarts = new int[CAPACITY];
    private int size;

    RowBatch(BlockAccess access) {
        lookups = new LookupBatch(access, CAPACITY);
    }

    void reset(ReadProgram program) {
        size = 0;
        int length = (program.joins.length + 1) * CAPACITY;
        if (rowStarts.length < length) {
            rowArrays = new byte[length][];
            rowStarts = new int[length];
        }
    }

    int size() {
        return size;
    }

    /** Returns the multiplicity of a row, which is zero if an inner join has no match. */
    long getWeight(int row) {
        return weights[row];
    }

    byte[] getBytes(int source, int row) {
        return rowArrays[source * CAPACITY + row];
    }

    int getStart(int source, int row) {
        return rowStarts[source * CAPACITY + row];
    }

    byte[] copyIndexKey(int row) {
        return Arrays.copyOfRange(rowArrays[row], keyStarts[row], rowStarts[row]);
    }

    /** Returns the index key followed by the spine row, which is unique. */
    byte[] copyEntryKey(int row) {
        return Arrays.copyOfRange(rowArrays[row], keyStarts[row], rowEnds[row]);
    }

    void add(RowCursor cursor, long weight) {
        rowArrays[size] = cursor.getBytes();
        keyStarts[size] = cursor.getKeyStart();
        rowStarts[size] = cursor.getRowStart();
        rowEnds[size] = cursor.getRowEnd();
        weights[size++] = weight;
    }

    void joinLookups(ReadProgram program, IndexTables tables, long cut) {
        for (int i = 0; i < program.joins.length; i++) {
            ReadProgram.Join join = program.joins[i];
            LookupTable table = tables.getLookup(join.lookupIndex());
            lookups.reset();
            for (int row = 0; row < size; row++) {
                lookupKeyIndexes[row] = addLookupKey(join.keyFields(), row);
            }
            lookups.prefetch(table);
            findLookupRows(join, table, (i + 1) * CAPACITY, cut);
        }
    }

    private int addLookupKey(ReadProgram.Field[] keyFields, int row) {
        ByteWriter key = lookups.getKeyWriter();
        int keyStart = key.size();
        for (ReadProgram.Field field : keyFields) {
            byte[] bytes = getBytes(field.source(), row);
            int offset = RowCodec.skipFields(bytes, getStart(field.source(), row), field.index());
            if (RowCodec.isNull(bytes, offset)) {
                key.setSize(keyStart);
                return NULL_KEY;
            }
            if (RowCodec.typeAt(bytes, offset) == FieldType.LONG) {
                KeyCodec.writeLong(key, RowCodec.readLong(bytes, offset));
            } else {
                KeyCodec.writeValue(key, RowCodec.readValue(bytes, offset));
            }
        }
        return lookups.finishKey();
    }

    private void findLookupRows(ReadProgram.Join join, LookupTable table, int base, long cut) {
        int currentKeyIndex = NULL_KEY;
        boolean isFound = false;
        for (int row = 0; row < size; row++) {
            if (lookupKeyIndexes[row] != currentKeyIndex) {
                currentKeyIndex = lookupKeyIndexes[row];
                isFound = currentKeyIndex != NULL_KEY && lookups.find(table, currentKeyIndex, cut);
            }
            rowArrays[base + row] = isFound ? lookups.getBytes() : join.nullRow();
            rowStarts[base + row] = isFound ? lookups.getRowStart() : 0;
            if (!isFound && join.isInner()) {
                weights[row] = 0;
            }
        }
    }
}
