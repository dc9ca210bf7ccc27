package io.lockstep.sql.executor;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The build side of a hash join, packed into one array so that a row costs tens of bytes and no objects. An entry is
 * named by its offset and holds: next entry with the same key (int), matched flag (byte), key length (int), row length (int),
 * key, row.
 */
final class JoinHashTable {
    static final int NO_ENTRY = -1;

    private static final int MATCHED_OFFSET = 4;
    private static final int KEY_LENGTH_OFFSET = 5;
    private static final int ROW_LENGTH_OFFSET = 9;
    private static final int KEY_OFFSET = 13;
    private static final int MAX_BYTES = 1 << 30;
    private static final int MAX_SLOTS_PER_ENTRY = 3;
    private static final long HASH_MASK = -1L << Integer.SIZE;

    private final ByteWriter entries = new ByteWriter();
    private ByteBuffer fields = ByteBuffer.allocate(0);

    /** An open-addressing table with a slot per distinct key: half of its hash, then its first entry. */
    private long[] slots = {};

    private int entryCount;
    private int indexedBytes;

    /** Appends an entry if {@code memory} allows it. */
    boolean tryAdd(byte[] key, byte[] row, OperatorMemory memory) {
        long entryBytes = (long) KEY_OFFSET + key.length + row.length;
        // The array has unused capacity.
        if (entries.size() + entryBytes > MAX_BYTES
                || !memory.tryGrow(entryBytes * 3 / 2 + MAX_SLOTS_PER_ENTRY * Long.BYTES)) {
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

    /** Indexes the entries, after the last {@link #tryAdd} and before any other method. May suspend. */
    void buildIndex(ExecutionTask task) {
        if (slots.length == 0) {
            fields = ByteBuffer.wrap(entries.array());
            slots = new long[Integer.highestOneBit(MAX_SLOTS_PER_ENTRY * entryCount + 1)];
            Arrays.fill(slots, NO_ENTRY);
        }
        for (; indexedBytes < entries.size(); indexedBytes = getEntryEnd(indexedBytes)) {
            task.chargeWork();
            int keyStart = indexedBytes + KEY_OFFSET;
            int keyEnd = getRowOffset(indexedBytes);
            long hash = KeyCodec.hash(entries.array(), keyStart, keyEnd - keyStart);
            int slot = findSlot(hash, entries.array(), keyStart, keyEnd);
            fields.putInt(indexedBytes, (int) slots[slot]);
            slots[slot] = (hash & HASH_MASK) | indexedBytes;
        }
    }

    int findFirstMatch(byte[] key, int keyLength) {
        return (int) slots[findSlot(KeyCodec.hash(key, 0, keyLength), key, 0, keyLength)];
    }

    int findNextMatch(int entry) {
        return fields.getInt(entry);
    }

    /** Returns the slot of a key, or the empty one that it would take. */
    private int findSlot(long hash, byte[] key, int start, int end) {
        for (int slot = (int) hash & (slots.length - 1); ; slot = (slot + 1) & (slots.length - 1)) {
            int entry = (int) slots[slot];
            if (entry == NO_ENTRY
                    || (((slots[slot] ^ hash) & HASH_MASK) == 0
                            && Arrays.equals(
                                    key, start, end, entries.array(), entry + KEY_OFFSET, getRowOffset(entry)))) {
                return slot;
            }
        }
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
}
