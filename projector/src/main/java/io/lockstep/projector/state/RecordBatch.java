package io.lockstep.projector.state;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.work.BackgroundScheduler;
import io.lockstep.storage.StateStore;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;

/**
 * Copies of the modified records of one stage, in pooled pages. The event loop fills it, and then another thread writes
 * it. An entry is a key length, a value length, the store key without the stage's prefix, and the stored value.
 */
final class RecordBatch {
    private static final int HEADER_BYTES = Character.BYTES + Integer.BYTES;

    private final PagePool pool;
    private final byte[] statePrefix;
    private final List<byte[]> pages = new ArrayList<>();

    /** The first bytes of each entry's key. */
    private final long[] sortKeys;

    /** The page index and the offset of each entry. */
    private final long[] positions;

    private int entryCount;
    private int endOffset;

    RecordBatch(PagePool pool, byte[] statePrefix, int capacity) {
        this.pool = pool;
        this.statePrefix = statePrefix;
        sortKeys = new long[capacity];
        positions = new long[capacity];
    }

    /** Adds the key of the record at {@code recordOffset} of {@code record}. An empty value deletes it. */
    void add(byte[] tablePrefix, byte[] record, int recordOffset, byte[] value, int valueOffset, int valueLength) {
        int numberLength = tablePrefix.length - statePrefix.length;
        int keyLength = numberLength + RecordHeader.getKeyLength(record, recordOffset);
        int size = HEADER_BYTES + keyLength + valueLength;
        if (pages.isEmpty() || endOffset + size > pages.getLast().length) {
            pages.add(pool.allocate(
                    Math.max(size, (int) Math.min(PagePool.PAGE_BYTES, 2L * size * (sortKeys.length - entryCount)))));
            endOffset = 0;
        }
        byte[] page = pages.getLast();
        int keyOffset = endOffset + HEADER_BYTES;
        ByteArrays.setChar(page, endOffset, keyLength);
        ByteArrays.setInt(page, endOffset + Character.BYTES, valueLength);
        System.arraycopy(tablePrefix, statePrefix.length, page, keyOffset, numberLength);
        System.arraycopy(
                record, recordOffset + RecordHeader.BYTES, page, keyOffset + numberLength, keyLength - numberLength);
        System.arraycopy(value, valueOffset, page, keyOffset + keyLength, valueLength);
        long sortKey = 0;
        for (int i = 0; i < Long.BYTES; i++) {
            sortKey = (sortKey << Byte.SIZE) | (i < keyLength ? Byte.toUnsignedLong(page[keyOffset + i]) : 0);
        }
        sortKeys[entryCount] = sortKey;
        positions[entryCount++] = ((long) (pages.size() - 1) << Integer.SIZE) | endOffset;
        endOffset += size;
    }

    void writeTo(StateStore.Batch batch) {
        // Sorted insertions into the memtable have far fewer cache misses. The keys are distinct, so any order is
        // right.
        LongArrays.radixSort(sortKeys, positions, 0, entryCount);
        ByteWriter key = new ByteWriter();
        key.writeBytes(statePrefix);
        for (int i = 0; i < entryCount; i++) {
            BackgroundScheduler.yieldIfDue();
            byte[] page = pages.get((int) (positions[i] >>> Integer.SIZE));
            int offset = (int) positions[i];
            int keyLength = ByteArrays.getChar(page, offset);
            int valueLength = ByteArrays.getInt(page, offset + Character.BYTES);
            key.setSize(statePrefix.length);
            key.writeBytes(page, offset + HEADER_BYTES, keyLength);
            if (valueLength == 0) {
                batch.delete(key.toByteArray());
            } else {
                batch.put(key.toByteArray(), page, offset + HEADER_BYTES + keyLength, valueLength);
            }
        }
    }

    void releasePages() {
        pages.forEach(pool::release);
        pages.clear();
    }
}
