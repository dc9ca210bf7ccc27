package io.lockstep.view.read;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import io.lockstep.view.memory.Arena;
import io.lockstep.view.read.ReadProgram.Field;
import io.lockstep.view.table.BlockAccess;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.LookupBatch;
import io.lockstep.view.table.LookupTable;
import io.lockstep.view.table.RowCursor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A few spine rows and their lookup rows, as addresses of a {@link BlockAccess}. */
final class RowBatch {
    static final int CAPACITY = 32;
    private static final int NULL_KEY = -1;

    private final BlockAccess access;
    private final LookupBatch lookups;
    private final int[] keyStarts = new int[CAPACITY];
    private final int[] rowEnds = new int[CAPACITY];
    private final long[] weights = new long[CAPACITY];
    private final int[] lookupKeyIndexes = new int[CAPACITY];
    /** Indexed by {@code source * CAPACITY + row}. */
    private long[] rowAddresses = {};

    private int size;

    RowBatch(BlockAccess access) {
        this.access = access;
        lookups = new LookupBatch(access, CAPACITY);
    }

    void reset(ReadProgram program) {
        size = 0;
        if (rowAddresses.length < program.sourceCount * CAPACITY) {
            rowAddresses = new long[program.sourceCount * CAPACITY];
        }
    }

    int size() {
        return size;
    }

    /** Returns the multiplicity of a row, which is zero if an inner join has no match. */
    long getWeight(int row) {
        return weights[row];
    }

    long getRowAddress(int source, int row) {
        return rowAddresses[source * CAPACITY + row];
    }

    @Nullable
    Object readValue(Field field, int row) {
        long address = getRowAddress(field.source(), row);
        byte[] bytes = access.getArray(address);
        return RowCodec.readValue(bytes, RowCodec.skipFields(bytes, Arena.getOffset(address), field.index()));
    }

    byte[] copyIndexKey(int row) {
        return Arrays.copyOfRange(
                access.getArray(rowAddresses[row]), keyStarts[row], Arena.getOffset(rowAddresses[row]));
    }

    /** Returns the index key followed by the spine row, which is unique. */
    byte[] copyEntryKey(int row) {
        return Arrays.copyOfRange(access.getArray(rowAddresses[row]), keyStarts[row], rowEnds[row]);
    }

    void add(RowCursor cursor, long weight) {
        keyStarts[size] = cursor.getKeyStart();
        rowAddresses[size] = cursor.toAddress(cursor.getRowStart());
        rowEnds[size] = cursor.getRowEnd();
        weights[size++] = weight;
    }

    void joinLookups(ReadProgram program, IndexTables tables, long cut) {
        for (ReadProgram.Join join : program.joins) {
            LookupTable table = tables.getLookup(join.lookupIndex());
            if (!join.reusesKeys()) {
                addLookupKeys(join.keyFields());
                lookups.prefetch(table);
            }
            findLookupRows(join, table, cut);
        }
    }

    private void addLookupKeys(Field[] keyFields) {
        lookups.reset();
        for (int row = 0; row < size; row++) {
            long packedKey = keyFields.length == 1 ? packInteger(keyFields[0], row) : 0;
            lookupKeyIndexes[row] = packedKey != 0 ? lookups.addPackedKey(packedKey) : addDecodedKey(keyFields, row);
        }
    }

    private long packInteger(Field field, int row) {
        long address = getRowAddress(field.source(), row);
        byte[] bytes = access.getArray(address);
        int offset = RowCodec.skipFields(bytes, Arena.getOffset(address), field.index());
        return RowCodec.isLong(bytes, offset) ? KeyCodec.packLong(RowCodec.readLong(bytes, offset)) : 0;
    }

    private int addDecodedKey(Field[] keyFields, int row) {
        ByteWriter key = new ByteWriter();
        for (Field field : keyFields) {
            Object value = readValue(field, row);
            if (value == null) {
                return NULL_KEY;
            }
            KeyCodec.writeValue(key, value);
        }
        return lookups.addKey(key.toByteArray());
    }

    private void findLookupRows(ReadProgram.Join join, LookupTable table, long cut) {
        int base = (join.lookupIndex() + 1) * CAPACITY;
        int keyIndex = NULL_KEY;
        long address = BlockAccess.NULL_ROW_ADDRESS;
        for (int row = 0; row < size; row++) {
            if (lookupKeyIndexes[row] != keyIndex) {
                keyIndex = lookupKeyIndexes[row];
                address = keyIndex == NULL_KEY
                        ? BlockAccess.NULL_ROW_ADDRESS
                        : lookups.find(table, join.lookupIndex(), keyIndex, cut);
            }
            rowAddresses[base + row] = address;
            if (address == BlockAccess.NULL_ROW_ADDRESS && join.isInner()) {
                weights[row] = 0;
            }
        }
    }
}
