package io.lockstep.sql.executor;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The build side of a hash join, packed into one array so that a row costs tens of bytes and no objects. An entry is
 * named by its offset and holds: next entry of the bucket (int), matched flag (byte), key length (int), row length (int),
 * key, row.
 */
final class JoinHashTable {
    static final int NO_ENTRY = -1;

    private static final int MATCHED_OFFSET = 4;
    private static final int KEY_LENGTH_OFFSET = 5;
    private static final int ROW_LENGTH_OFFSET = 9;
    private static final int KEY_OFFSET = 13;
    private static final int MAX_BYTES = 1 << 30;

    private final ByteWriter entries = new ByteWriter();
    private ByteBuffer fields = ByteBuffer.allocate(0);
    private int[] buckets = {};
    private int entryCount;
    private int indexedBytes;

    /** Appends an entry if {@code memory} allows it. */
    boolean tryAdd(byte[] key, byte[] row, OperatorMemory memory) {
        long entryBytes = (long) KEY_OFFSET + key.length + row.length;
        // The array has unused capacity, and each entry has up to two buckets.
        if (entries.size() + entryBytes > MAX_BYTES || !memory.tryGrow(entryBytes * 3 / 2 + 2 * Integer.BYTES)) {
            return false;
        }
        entries.writeInt(NO_ENTRY);
        entries.writeBoolean(false);
        entries.writeInt(key.length);
        entries.writeInt(row.length);
        entries.writeBytes(key);
        entries.writeBytes(row);
        entryCount++;
        return true;
    }

    /** Links the entries into buckets, after the last {@link #tryAdd} and before any other method. May suspend. */
    void buildIndex(ExecutionTask task) {
        if (buckets.length == 0) {
            fields = ByteBuffer.wrap(entries.array());
            buckets = new int[Integer.highestOneBit(2 * entryCount + 1)];
            Arrays.fill(buckets, NO_ENTRY);
        }
        for (; indexedBytes < entries.size(); indexedBytes = getEntryEnd(indexedBytes)) {
            task.chargeWork();
            int bucket = getBucket(
                    entries.array(), indexedBytes + KEY_OFFSET, fields.getInt(indexedBytes + KEY_LENGTH_OFFSET));
            fields.putInt(indexedBytes, buckets[bucket]);
            buckets[bucket] = indexedBytes;
        }
    }

    int findFirstMatch(byte[] key) {
        return findMatch(key, buckets[getBucket(key, 0, key.length)]);
    }

    int findNextMatch(byte[] key, int entry) {
        return findMatch(key, fields.getInt(entry));
    }

    private int findMatch(byte[] key, int firstEntry) {
        int entry = firstEntry;
        while (entry != NO_ENTRY
                && !Arrays.equals(key, 0, key.length, entries.array(), entry + KEY_OFFSET, getRowOffset(entry))) {
            entry = fields.getInt(entry);
        }
        return entry;
    }

    /** Decodes the leading columns of the entry's row into {@code output}, from {@code firstColumn} to its end. */
    Object[] decodeRow(int entry, Object[] output, int firstColumn) {
        ValueCosts.chargeEncodedRow(fields.getInt(entry + ROW_LENGTH_OFFSET));
        int offset = getRowOffset(entry);
        for (int column = firstColumn; column < output.length; column++) {
            output[column] = RowCodec.readValue(entries.array(), offset);
            offset = RowCodec.skipField(entries.array(), offset);
        }
        return output;
    }

    void markMatched(int entry) {
        fields.put(entry + MATCHED_OFFSET, (byte) 1);
    }

    boolean isMatched(int entry) {
        return fields.get(entry + MATCHED_OFFSET) != 0;
    }

    /** Returns the next entry in insertion order, or {@link #sizeBytes} after the last one. */
    int getEntryEnd(int entry) {
        return getRowOffset(entry) + fields.getInt(entry + ROW_LENGTH_OFFSET);
    }

    int sizeBytes() {
        return entries.size();
    }

    private int getRowOffset(int entry) {
        return entry + KEY_OFFSET + fields.getInt(entry + KEY_LENGTH_OFFSET);
    }

    private int getBucket(byte[] bytes, int offset, int length) {
        return (int) KeyCodec.hash(bytes, offset, length) & (buckets.length - 1);
    }
}
