package io.lockstep.view.table;

import com.google.common.primitives.Longs;
import io.lockstep.runtime.memory.NativeMemory;
import io.lockstep.storage.KeyCodec;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Caches one encoding of the current rows of each key of a table, such as the bytes that a page sends to its client. A slot's
 * address follows from the key, so a hit waits for memory once and parses nothing. Readers fill slots, and the writer
 * invalidates them.
 *
 * <pre>
 * slot    long state, long cut from which the value holds, long key prefix, short value length, short generation, value,
 *         key if it exceeds its prefix
 * state   sequence number, has new rows before its first, is valid, is locked by a reader that fills it
 * </pre>
 *
 * A reader gets the state <em>before</em> it reads any block, and fills the slot only if the state is still the same. The writer
 * changes the state <em>after</em> it edits the block, and before it publishes the cut. So no published cut has outdated a valid
 * slot, and nobody waits for the lock.
 */
final class ValueSlots {

    static final int MIN_SLOT_BYTES = 128;

    private static final int SLOT_ALIGNMENT = 64;
    private static final int CUT_OFFSET = 8;
    private static final int KEY_PREFIX_OFFSET = 16;
    private static final int LENGTH_OFFSET = 24;
    private static final int HEADER_BYTES = 28;
    private static final int LENGTH_MASK = 0xFFFF;

    private static final long IS_LOCKED = 1;
    private static final long IS_VALID = 2;
    private static final long HAS_NEW_FIRST_ROWS = 4;
    private static final long SEQUENCE_INCREMENT = 8;

    /** Slots widen once more than one in this many values would fit only in wider ones. */
    private static final int OVERSIZED_DIVISOR = 16;

    /** The statistics cover about this many recent fills. */
    private static final int MAX_COUNTED_FILLS = 1 << 16;

    /** Counting every fill would take this object's cache line from all other readers. */
    private static final int FILL_SAMPLING_INTERVAL = 16;

    /** Identifies the encoding. */
    final Object format;

    /** What a reader has used to encode this table in {@link #format}. The audit encodes each value again with it. */
    final Object encoder;

    final DirectMappedCache cache;

    private final int maxSlotBytes;
    private final int direction;
    private int slotBytes = MIN_SLOT_BYTES;

    /** Has no bit of {@link #LENGTH_MASK}. A slot that was filled in another generation is a miss. */
    private final AtomicInteger generation = new AtomicInteger();

    // Any thread writes these statistics, and a lost update does no harm.
    private int fillCount;
    private int oversizedCount;
    private int maxRequiredBytes;

    ValueSlots(Object format, Object encoder, DirectMappedCache cache, int maxSlotBytes) {
        this.encoder = encoder;
        this.format = format;
        this.cache = cache;
        direction = format instanceof EncodedHead.Format head && head.isReverse() ? -1 : 1;
        this.maxSlotBytes = maxSlotBytes;
    }

    static long getState(long address) {
        return NativeMemory.getLongAcquire(address);
    }

    /** Returns whether a value lacks rows that sort before its own; see {@link #invalidate}. */
    static boolean hasNewFirstRows(long state) {
        return (state & HAS_NEW_FIRST_ROWS) != 0;
    }

    /**
     * Copies the value that a key has at {@code cut} to {@code target}, which has {@code capacityBytes} from {@code offset}. Returns the
     * length of the value, or -1 if the slot, whose state was {@code state}, does not have it.
     */
    int tryCopyValue(
            long address,
            int capacityBytes,
            long state,
            byte[] key,
            int from,
            int to,
            long cut,
            byte[] target,
            int offset) {
        int lengthWord = NativeMemory.getInt(address + LENGTH_OFFSET);
        int length = lengthWord & LENGTH_MASK;
        int keyLength = getStoredKeyLength(to - from);
        if ((state & IS_VALID) == 0
                || NativeMemory.getLong(address + KEY_PREFIX_OFFSET) != Keys.getPrefix(key, from, to)
                || NativeMemory.getLong(address + CUT_OFFSET) > cut
                || !hasCurrentGeneration(lengthWord)
                || length + keyLength > capacityBytes - HEADER_BYTES) {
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
        if (HashCommon.mix(address + state + cut) % FILL_SAMPLING_INTERVAL == 0) {
            fillCount += FILL_SAMPLING_INTERVAL;
        }
        if (requiredBytes > capacityBytes) {
            if (requiredBytes <= maxSlotBytes) {
                oversizedCount++;
                maxRequiredBytes = Math.max(maxRequiredBytes, requiredBytes);
            }
            return;
        }
        long lockedState = (state & -SEQUENCE_INCREMENT) + SEQUENCE_INCREMENT + IS_LOCKED;
        if ((state & IS_LOCKED) != 0 || !NativeMemory.compareAndSetLong(address, state, lockedState)) {
            return;
        }
        VarHandle.storeStoreFence();
        long keyPrefix = Keys.getPrefix(key, from, to);
        long previousPrefix = NativeMemory.getLong(address + KEY_PREFIX_OFFSET);
        boolean wasCurrent = (state & (IS_VALID | HAS_NEW_FIRST_ROWS)) == IS_VALID
                && hasCurrentGeneration(NativeMemory.getInt(address + LENGTH_OFFSET));
        if (previousPrefix != keyPrefix || (keyLength > 0 && wasCurrent)) {
            cache.recordNewKey(previousPrefix == 0);
        }
        NativeMemory.setLong(address + CUT_OFFSET, cut);
        NativeMemory.setLong(address + KEY_PREFIX_OFFSET, keyPrefix);
        NativeMemory.setInt(address + LENGTH_OFFSET, generation.get() | length);
        NativeMemory.copyFromArray(value, offset, address + HEADER_BYTES, length);
        NativeMemory.copyFromArray(key, from, address + HEADER_BYTES + length, keyLength);
        // If the writer has changed the state meanwhile, the value may be outdated, and the slot stays invalid.
        for (long expected = lockedState, flag = IS_VALID;
                !NativeMemory.compareAndSetLong(address, expected, expected - IS_LOCKED + flag);
                flag = 0) {
            expected = getState(address);
        }
    }

    /**
     * Follows each change of the key with {@code hash} and {@code keyPrefix}. It changes the state even for another key's value,
     * because a reader may be about to replace that.
     *
     * @param indexKey that of the changed row, if the values are those of an {@link EncodedHead}, which a change before its first row
     *     or after its last leaves valid
     */
    void invalidate(long hash, long keyPrefix, @Nullable SearchKey indexKey) {
        DirectMappedCache.Slots slots = cache.getSlots();
        if (slots == null) {
            return;
        }
        long address = slots.getAddress(hash);
        long state;
        long nextState;
        do {
            state = getState(address);
            nextState = state + SEQUENCE_INCREMENT;
            if ((state & IS_VALID) != 0 && NativeMemory.getLong(address + KEY_PREFIX_OFFSET) == keyPrefix) {
                int position = indexKey == null
                        ? 0
                        : compareToRows(indexKey, address + HEADER_BYTES, address + slots.slotBytes());
                nextState = position == 0 ? nextState & ~IS_VALID : nextState | (position < 0 ? HAS_NEW_FIRST_ROWS : 0);
            }
        } while (!NativeMemory.compareAndSetLong(address, state, nextState));
    }

    /**
     * Returns the key of a valid slot, which has {@code valueCount} values, or else null. A concurrent fill can make it any
     * bytes, so only {@link #tryCopyValue} tells whether the key is cached.
     */
    byte @Nullable [] findKey(long address, int capacityBytes, int valueCount, boolean isDescending) {
        int lengthWord = NativeMemory.getInt(address + LENGTH_OFFSET);
        int keyOffset = HEADER_BYTES + (lengthWord & LENGTH_MASK);
        if ((getState(address) & IS_VALID) == 0 || !hasCurrentGeneration(lengthWord) || keyOffset > capacityBytes) {
            return null;
        }
        byte[] prefix = Longs.toByteArray(NativeMemory.getLong(address + KEY_PREFIX_OFFSET));
        byte[] shortKey = copyLeadingValues(prefix, valueCount, isDescending);
        if (shortKey != null) {
            return shortKey;
        }
        byte[] rest = new byte[capacityBytes - keyOffset];
        NativeMemory.copyToArray(address + keyOffset, rest, 0, rest.length);
        return copyLeadingValues(rest, valueCount, isDescending);
    }

    private static byte @Nullable [] copyLeadingValues(byte[] bytes, int valueCount, boolean isDescending) {
        int end = 0;
        for (int i = 0; i < valueCount; i++) {
            end = KeyCodec.skipValue(bytes, end, bytes.length, isDescending);
        }
        return end <= bytes.length ? Arrays.copyOf(bytes, end) : null;
    }

    /** Makes every slot a miss in constant time, and keeps the memory. */
    void discardValues() {
        generation.addAndGet(LENGTH_MASK + 1);
    }

    /** Returns false if no reader uses this encoding any more. */
    boolean onTick(long maxKeyCount, Executor background) {
        DirectMappedCache.Slots slots = cache.getSlots();
        if (slots == null || slots.slotBytes() != slotBytes) {
            oversizedCount = 0;
        } else if (oversizedCount > fillCount / OVERSIZED_DIVISOR) {
            slotBytes = Math.clamp(
                    (maxRequiredBytes + maxRequiredBytes / 16 + SLOT_ALIGNMENT) & -SLOT_ALIGNMENT,
                    slotBytes,
                    maxSlotBytes);
        }
        if (fillCount > MAX_COUNTED_FILLS) {
            fillCount /= 2;
            oversizedCount /= 2;
        }
        return cache.onTick(2 * maxKeyCount, slotBytes, background);
    }

    /** Returns -1 or 1 only if {@code indexKey} is before or after all rows of a head. A reader may be overwriting its lengths. */
    private int compareToRows(SearchKey indexKey, long value, long slotEnd) {
        int firstLength = NativeMemory.getByte(value) & 0xFF;
        long lastKey = value + firstLength + 2;
        int lastLength = lastKey > slotEnd ? 0 : NativeMemory.getByte(lastKey - 1) & 0xFF;
        if (lastKey + lastLength > slotEnd) {
            return 0;
        }
        if (direction * indexKey.compareToMemory(0, value + 1, firstLength) < 0) {
            return -1;
        }
        return lastLength > 0 && direction * indexKey.compareToMemory(0, lastKey, lastLength) > 0 ? 1 : 0;
    }

    private boolean hasCurrentGeneration(int lengthWord) {
        return (lengthWord & ~LENGTH_MASK) == generation.get();
    }

    private static int getStoredKeyLength(int keyLength) {
        return keyLength <= Long.BYTES ? 0 : keyLength;
    }
}
