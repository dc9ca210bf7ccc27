package io.lockstep.shard.leader;

import io.lockstep.storage.ByteSlice;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A cache from byte strings to byte strings, without an object per entry. New and used entries go to the young of two
 * generations. When that is full it becomes the old one, whose other entries are thereby evicted. Keys match only if their hashes do too.
 */
final class ByteCache {
    private static final int OFFSET_BITS = 14;
    private static final int PAGE_BYTES = 1 << OFFSET_BITS;
    private static final long MAX_GENERATION_BYTES = 1 << 30;

    // A record starts with three shorts: the length of the key, the room for the value, and the length of the value.
    private static final VarHandle SHORTS =
            MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.nativeOrder());
    private static final int CAPACITY_OFFSET = 2;
    private static final int VALUE_LENGTH_OFFSET = 4;
    private static final int HEADER_BYTES = 6;
    private static final short REMOVED = -1;

    /** Lets a row whose numbers grow be replaced in place. */
    private static final int SPARE_VALUE_BYTES = 2;

    private static final ByteSlice NO_VALUE = new ByteSlice();

    private final long maxGenerationBytes;
    private final ByteSlice result = new ByteSlice();
    private Generation young = new Generation();
    private Generation old = new Generation();
    private int generationCount;

    ByteCache(long maxBytes) {
        this.maxGenerationBytes = Math.min(maxBytes / 2, MAX_GENERATION_BYTES);
    }

    /** Returns how often the young generation has been full. */
    int generationCount() {
        return generationCount;
    }

    /** Returns a reused slice, whose bytes stay valid until the next {@link #put} of that key. */
    @Nullable
    ByteSlice get(int hash, ByteSlice key) {
        long slot = young.slots[young.findSlotIndex(hash, key)];
        if (slot != 0) {
            return young.readValue(slot, result);
        }
        slot = old.slots[old.findSlotIndex(hash, key)];
        ByteSlice value = slot == 0 ? null : old.readValue(slot, result);
        if (value != null) {
            put(hash, key, value);
        }
        return value;
    }

    /** Adds {@code key} to a cache that serves as a set. */
    void addKey(int hash, ByteSlice key) {
        put(hash, key, NO_VALUE);
    }

    /** Replaces the value of {@code key}. A null or oversized {@code value} removes it. */
    void put(int hash, ByteSlice key, @Nullable ByteSlice value) {
        if (value == null || HEADER_BYTES + key.length() + value.length() + SPARE_VALUE_BYTES > PAGE_BYTES) {
            young.remove(hash, key);
            old.remove(hash, key);
            return;
        }
        int pageCount = young.pageCount;
        young.put(hash, key, value);
        if (young.pageCount > pageCount && young.getSizeBytes() > maxGenerationBytes) {
            generationCount++;
            old = young;
            young = new Generation();
        }
    }

    /** An open-addressed table over append-only pages. */
    private static final class Generation {
        /** The hash and then the address of a record, or 0. No record is in page 0. */
        long[] slots = new long[16];

        byte[][] pages = {new byte[0]};
        int pageCount = 1;
        int endOffset;
        int recordCount;

        long getSizeBytes() {
            return (long) Long.BYTES * slots.length + (long) PAGE_BYTES * (pageCount - 2);
        }

        /** Returns the index of the slot that has {@code key}, or of the empty one that would. */
        int findSlotIndex(int hash, ByteSlice key) {
            int mask = slots.length - 1;
            for (int index = hash & mask; ; index = (index + 1) & mask) {
                long slot = slots[index];
                if (slot == 0
                        || (getHash(slot) == hash
                                && key.hasContent(getPage(slot), getOffset(slot) + HEADER_BYTES, readShort(slot, 0)))) {
                    return index;
                }
            }
        }

        @Nullable
        ByteSlice readValue(long slot, ByteSlice target) {
            int length = readShort(slot, VALUE_LENGTH_OFFSET);
            return length == REMOVED
                    ? null
                    : target.wrap(getPage(slot), getOffset(slot) + HEADER_BYTES + readShort(slot, 0), length);
        }

        void put(int hash, ByteSlice key, ByteSlice value) {
            int index = findSlotIndex(hash, key);
            long slot = slots[index];
            if (slot == 0 || readShort(slot, CAPACITY_OFFSET) < value.length()) {
                recordCount += slot == 0 ? 1 : 0;
                slot = appendRecord(hash, key, value.length() + SPARE_VALUE_BYTES);
                slots[index] = slot;
            }
            writeShort(slot, VALUE_LENGTH_OFFSET, value.length());
            System.arraycopy(
                    value.array(),
                    value.offset(),
                    getPage(slot),
                    getOffset(slot) + HEADER_BYTES + key.length(),
                    value.length());
            if (3L * recordCount > 2L * slots.length) {
                growSlots();
            }
        }

        void remove(int hash, ByteSlice key) {
            long slot = slots[findSlotIndex(hash, key)];
            if (slot != 0) {
                writeShort(slot, VALUE_LENGTH_OFFSET, REMOVED);
            }
        }

        private long appendRecord(int hash, ByteSlice key, int capacity) {
            int recordBytes = HEADER_BYTES + key.length() + capacity;
            if (recordBytes > pages[pageCount - 1].length - endOffset) {
                pages = pageCount < pages.length ? pages : Arrays.copyOf(pages, 2 * pageCount);
                pages[pageCount++] = new byte[PAGE_BYTES];
                endOffset = 0;
            }
            long slot = (long) hash << Integer.SIZE | (long) (pageCount - 1) << OFFSET_BITS | endOffset;
            writeShort(slot, 0, key.length());
            writeShort(slot, CAPACITY_OFFSET, capacity);
            System.arraycopy(key.array(), key.offset(), getPage(slot), endOffset + HEADER_BYTES, key.length());
            endOffset += recordBytes;
            return slot;
        }

        private void growSlots() {
            long[] grown = new long[2 * slots.length];
            int mask = grown.length - 1;
            for (long slot : slots) {
                if (slot != 0) {
                    int index = getHash(slot) & mask;
                    while (grown[index] != 0) {
                        index = (index + 1) & mask;
                    }
                    grown[index] = slot;
                }
            }
            slots = grown;
        }

        private int readShort(long slot, int fieldOffset) {
            return (short) SHORTS.get(getPage(slot), getOffset(slot) + fieldOffset);
        }

        private void writeShort(long slot, int fieldOffset, int value) {
            SHORTS.set(getPage(slot), getOffset(slot) + fieldOffset, (short) value);
        }

        private byte[] getPage(long slot) {
            return pages[(int) slot >>> OFFSET_BITS];
        }

        private static int getOffset(long slot) {
            return (int) slot & (PAGE_BYTES - 1);
        }

        private static int getHash(long slot) {
            return (int) (slot >>> Integer.SIZE);
        }
    }
}
