package io.lockstep.projector.state;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.runtime.codec.ByteRanges;

/**
 * A hash table with linear probing, from keys to record addresses. A slot holds the low bits of the hash above the
 * address, so only a matching key is ever compared, and resizing reads no record.
 */
final class RecordIndex {
    private static final long ADDRESS_MASK = (1L << RecordArena.ADDRESS_BITS) - 1;
    private static final int MIN_CAPACITY = 4;

    private final RecordArena arena;
    private long[] slots = new long[MIN_CAPACITY];
    private int recordCount;

    RecordIndex(RecordArena arena) {
        this.arena = arena;
    }

    /** Returns the memory beyond that of an empty index. */
    long getSizeBytes() {
        return (long) (slots.length - MIN_CAPACITY) * Long.BYTES;
    }

    /** Returns the address of the record that has the given key, or 0. */
    long find(long hash, byte[] key, int keyOffset, int keyLength) {
        long tag = toTag(hash);
        for (int index = getHomeIndex(tag); slots[index] != 0; index = getNextIndex(index)) {
            long address = slots[index] ^ tag;
            if ((address & ~ADDRESS_MASK) == 0) {
                byte[] page = arena.getBytes(address);
                int offset = RecordArena.getOffset(address);
                int length = RecordHeader.getKeyLength(page, offset);
                if (ByteRanges.areEqual(page, offset + RecordHeader.BYTES, length, key, keyOffset, keyLength)) {
                    return address;
                }
            }
        }
        return 0;
    }

    /** Returns the address of the first record that may have {@code hash}, or 0. */
    long findCandidate(long hash) {
        return slots[getHomeIndex(toTag(hash))] & ADDRESS_MASK;
    }

    void insert(long hash, long address) {
        if (++recordCount > slots.length / 8 * 5 + 2) {
            resize(slots.length * 2);
        }
        insertSlot(toTag(hash) | address);
    }

    void replace(long hash, long oldAddress, long newAddress) {
        slots[findSlotIndex(toTag(hash) | oldAddress)] = toTag(hash) | newAddress;
    }

    void remove(long hash, long address) {
        int mask = slots.length - 1;
        int emptyIndex = findSlotIndex(toTag(hash) | address);
        for (int index = getNextIndex(emptyIndex); slots[index] != 0; index = getNextIndex(index)) {
            if (((index - getHomeIndex(slots[index])) & mask) >= ((index - emptyIndex) & mask)) {
                slots[emptyIndex] = slots[index];
                emptyIndex = index;
            }
        }
        slots[emptyIndex] = 0;
        if (--recordCount < slots.length / 8) {
            resize(slots.length / 2);
        }
    }

    private int findSlotIndex(long slot) {
        int index = getHomeIndex(slot);
        for (; slots[index] != slot; index = getNextIndex(index)) {
            checkState(slots[index] != 0, "the index lacks the record at address %s", slot & ADDRESS_MASK);
        }
        return index;
    }

    private void insertSlot(long slot) {
        int index = getHomeIndex(slot);
        while (slots[index] != 0) {
            index = getNextIndex(index);
        }
        slots[index] = slot;
    }

    private void resize(int capacity) {
        long[] oldSlots = slots;
        slots = new long[capacity];
        for (long slot : oldSlots) {
            if (slot != 0) {
                insertSlot(slot);
            }
        }
    }

    private static long toTag(long hash) {
        return hash << RecordArena.ADDRESS_BITS;
    }

    private int getHomeIndex(long slot) {
        return (int) (slot >>> RecordArena.ADDRESS_BITS) & (slots.length - 1);
    }

    private int getNextIndex(int index) {
        return (index + 1) & (slots.length - 1);
    }
}
