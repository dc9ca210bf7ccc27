package io.lockstep.view.table;

import io.lockstep.runtime.memory.NativeMemory;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * Caches one encoding of the current rows of a {@link LookupTable}, such as the bytes that a page sends to its client. A slot's
 * address follows from the join key, so a hit costs one cache miss and no parsing. Readers fill slots, and the writer
 * invalidates them.
 *
 * <pre>
 * slot    long state, long cut from which the value holds, long key prefix, int value length, value, key if it exceeds its prefix
 * state   sequence number, is valid, is locked by a reader that fills it
 * </pre>
 *
 * A reader gets the state <em>before</em> it reads the bucket, and fills the slot only if the state is still the same. The writer
 * changes the state <em>after</em> it edits the bucket, and before it publishes the cut. So no published cut has outdated a valid
 * slot, and nobody waits for the lock.
 */
final class LookupSlots {

    static final int MAX_SLOT_BYTES = 512;

    private static final int MIN_SLOT_BYTES = 128;
    private static final int CUT_OFFSET = 8;
    private static final int KEY_PREFIX_OFFSET = 16;
    private static final int LENGTH_OFFSET = 24;
    private static final int HEADER_BYTES = 28;

    private static final long IS_LOCKED = 1;
    private static final long IS_VALID = 2;
    private static final long SEQUENCE_INCREMENT = 4;

    /** Slots widen once more than one in this many values would fit only in wider ones. */
    private static final int OVERSIZED_DIVISOR = 16;

    /** Identifies the encoding. */
    final Object format;

    final DirectMappedCache cache;

    private int slotBytes = MIN_SLOT_BYTES;

    // Any thread writes these statistics, and a lost update does no harm.
    private int fillCount;
    private int oversizedCount;

    LookupSlots(Object format, BlockTable blocks) {
        this.format = format;
        cache = new DirectMappedCache(blocks);
    }

    /** Fetches the first two cache lines of a slot; see {@link Arena#prefetch}. */
    static int prefetch(long address) {
        return NativeMemory.getByte(address) + NativeMemory.getByte(address + MIN_SLOT_BYTES - 1);
    }

    static long getState(long address) {
        return NativeMemory.getLongAcquire(address);
    }

    /**
     * Copies the value that a key has at {@code cut} to {@code target}, which has {@code slotBytes} from {@code offset}. Returns the
     * length of the value, or -1 if the slot, whose state was {@code state}, does not have it.
     */
    static int tryCopyValue(
            long address,
            int slotBytes,
            long state,
            byte[] key,
            int from,
            int to,
            long cut,
            byte[] target,
            int offset) {
        int length = NativeMemory.getInt(address + LENGTH_OFFSET);
        int keyLength = getStoredKeyLength(to - from);
        if ((state & IS_VALID) == 0
                || NativeMemory.getLong(address + KEY_PREFIX_OFFSET) != Keys.getPrefix(key, from, to)
                || NativeMemory.getLong(address + CUT_OFFSET) > cut
                || Integer.toUnsignedLong(length) + keyLength > slotBytes - HEADER_BYTES) {
            return -1;
        }
        NativeMemory.copyToArray(address + HEADER_BYTES, target, offset, length + keyLength);
        VarHandle.loadLoadFence();
        // No key is a prefix of another, so the length of the stored one does not matter.
        boolean hasKey =
                keyLength == 0 || Arrays.equals(target, offset + length, offset + length + keyLength, key, from, to);
        return hasKey && getState(address) == state ? length : -1;
    }

    /** Stores the value that a key has had since {@code cut}, unless the slot has changed since it had {@code state}. Thread-safe. */
    void tryFill(
            long address,
            int capacityBytes,
            long state,
            byte[] key,
            int from,
            int to,
            long cut,
            byte[] value,
            int offset,
            int length) {
        int keyLength = getStoredKeyLength(to - from);
        int requiredBytes = HEADER_BYTES + length + keyLength;
        fillCount++;
        if (requiredBytes > capacityBytes) {
            oversizedCount += requiredBytes <= MAX_SLOT_BYTES ? 1 : 0;
            return;
        }
        long lockedState = ((state + SEQUENCE_INCREMENT) & ~IS_VALID) | IS_LOCKED;
        if ((state & IS_LOCKED) != 0 || !NativeMemory.compareAndSetLong(address, state, lockedState)) {
            return;
        }
        VarHandle.storeStoreFence();
        long keyPrefix = Keys.getPrefix(key, from, to);
        long previousPrefix = NativeMemory.getLong(address + KEY_PREFIX_OFFSET);
        if (previousPrefix != keyPrefix || (state & IS_VALID) != 0) {
            cache.recordNewKey(previousPrefix == 0);
        }
        NativeMemory.setLong(address + CUT_OFFSET, cut);
        NativeMemory.setLong(address + KEY_PREFIX_OFFSET, keyPrefix);
        NativeMemory.setInt(address + LENGTH_OFFSET, length);
        NativeMemory.copyFromArray(value, offset, address + HEADER_BYTES, length);
        NativeMemory.copyFromArray(key, from, address + HEADER_BYTES + length, keyLength);
        // If the writer has changed the state meanwhile, the value may be outdated, and the slot stays invalid.
        for (long expected = lockedState, flag = IS_VALID;
                !NativeMemory.compareAndSetLong(address, expected, expected - IS_LOCKED + flag);
                flag = 0) {
            expected = getState(address);
        }
    }

    /** Follows each change of a key. It changes the state even for another key's value, because a reader may be about to replace that. */
    void invalidate(byte[] key, int from, int to) {
        DirectMappedCache.Slots slots = cache.getSlots();
        if (slots == null) {
            return;
        }
        long address = slots.getAddress(Keys.hashForCache(key, from, to));
        long state;
        long clearedFlag;
        do {
            state = getState(address);
            clearedFlag =
                    NativeMemory.getLong(address + KEY_PREFIX_OFFSET) == Keys.getPrefix(key, from, to) ? IS_VALID : 0;
        } while (!NativeMemory.compareAndSetLong(address, state, (state + SEQUENCE_INCREMENT) & ~clearedFlag));
    }

    /** Returns false if no reader uses this encoding any more. */
    boolean onTick(long keyCount) {
        DirectMappedCache.Slots slots = cache.getSlots();
        if (slots != null && slots.slotBytes() == slotBytes && oversizedCount > fillCount / OVERSIZED_DIVISOR) {
            slotBytes = Math.min(2 * slotBytes, MAX_SLOT_BYTES);
        }
        fillCount = 0;
        oversizedCount = 0;
        return cache.onTick(2 * keyCount, slotBytes);
    }

    private static int getStoredKeyLength(int keyLength) {
        return keyLength <= Long.BYTES ? 0 : keyLength;
    }
}
