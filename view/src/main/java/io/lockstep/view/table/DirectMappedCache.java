package io.lockstep.view.table;

import com.google.common.math.IntMath;
import io.lockstep.runtime.memory.NativeMemory;
import io.lockstep.view.memory.Arena;
import org.jspecify.annotations.Nullable;

/**
 * The memory of a cache with one slot for each hash, which readers fill and the writer sizes. It grows while keys displace
 * each other and the node's {@link Arena#getCacheMemory allowance} lasts, and is freed when nobody uses it. Resizing
 * discards the content.
 */
final class DirectMappedCache {

    private static final int CACHE_LINE_BYTES = 64;
    private static final int MIN_SLOT_COUNT = 64;
    private static final int GROWTH_FACTOR = 4;

    /** The cache grows once one in this many slots has changed its key, unless most slots are still empty. */
    private static final int CONFLICT_DIVISOR = 16;

    private static final int MIN_OCCUPANCY_DIVISOR = 3;

    /** Clearing this much new memory keeps the event loop for less than a millisecond. */
    private static final int CLEARED_BYTES_PER_TICK = 2 << 20;

    private static final int MAX_BYTES = 1 << 30;
    private static final int MAX_IDLE_TICKS = 600;

    /** Slots that are initially zero. They stay allocated for a reader until it leaves its epoch guard. */
    record Slots(long handle, long firstAddress, int count, int slotBytes, long multiplier) {

        /** Returns about slot {@code hash % count}, so consecutive hashes do not collide, and nor do multiples, as the count is prime. */
        long getAddress(long hash) {
            return firstAddress + Math.unsignedMultiplyHigh(hash * multiplier, count) * slotBytes;
        }
    }

    private final BlockTable blocks;
    private volatile @Nullable Slots slots;
    private @Nullable Slots nextSlots;
    private int clearedBytes;
    private int idleTickCount;

    // Any thread writes these statistics, and a lost update does no harm.
    private int occupiedCount;
    private int conflictCount;
    private boolean isUsed;

    DirectMappedCache(BlockTable blocks) {
        this.blocks = blocks;
    }

    /** Returns null while the cache has no memory. Thread-safe. */
    @Nullable
    Slots getSlots() {
        return slots;
    }

    /** Like {@link #getSlots}, and asks the writer to provide or keep the memory. Thread-safe. */
    @Nullable
    Slots useSlots() {
        if (!isUsed) {
            isUsed = true;
        }
        return slots;
    }

    /** Records that a slot has got another key. Thread-safe. */
    void recordNewKey(boolean wasEmpty) {
        if (wasEmpty) {
            occupiedCount++;
        } else if (conflictCount < MAX_BYTES) {
            conflictCount++;
        }
    }

    /** Moves toward at most {@code maxCount} slots of {@code slotBytes}. Returns false if the cache is unused, and has no memory. */
    boolean onTick(long maxCount, int slotBytes) {
        idleTickCount = isUsed ? 0 : idleTickCount + 1;
        if (idleTickCount > MAX_IDLE_TICKS) {
            idleTickCount--;
            close();
            return false;
        }
        Slots current = slots;
        if (nextSlots == null && isUsed) {
            int limit = Math.clamp(maxCount, MIN_SLOT_COUNT, MAX_BYTES / slotBytes);
            if (current == null || current.slotBytes != slotBytes) {
                allocateSlots(MIN_SLOT_COUNT, Math.min(limit, 16 * MIN_SLOT_COUNT), slotBytes);
            } else if (conflictCount > current.count / CONFLICT_DIVISOR
                    && occupiedCount > current.count / MIN_OCCUPANCY_DIVISOR) {
                allocateSlots(
                        current.count + current.count / 2, Math.min(limit, GROWTH_FACTOR * current.count), slotBytes);
            }
        }
        isUsed = false;
        if (nextSlots != null) {
            clearSlice(nextSlots);
        }
        return true;
    }

    void close() {
        replaceSlots(null);
        if (nextSlots != null) {
            blocks.retireCache(nextSlots.handle);
            nextSlots = null;
        }
    }

    private void allocateSlots(int minCount, int maxCount, int slotBytes) {
        int count = (int) Math.min(maxCount, (blocks.getAvailableCacheBytes() - CACHE_LINE_BYTES) / slotBytes);
        if (count < minCount) {
            return;
        }
        while (!IntMath.isPrime(count)) {
            count--;
        }
        long handle = blocks.allocateCache(count * slotBytes + CACHE_LINE_BYTES);
        long firstAddress = (Arena.getAddress(handle) + CACHE_LINE_BYTES - 1) & -CACHE_LINE_BYTES;
        nextSlots = new Slots(handle, firstAddress, count, slotBytes, Long.divideUnsigned(-1, count) + 1);
        clearedBytes = 0;
    }

    private void clearSlice(Slots next) {
        int byteCount = Math.min(CLEARED_BYTES_PER_TICK, next.count * next.slotBytes - clearedBytes);
        NativeMemory.clear(next.firstAddress + clearedBytes, byteCount);
        clearedBytes += byteCount;
        if (clearedBytes == next.count * next.slotBytes) {
            replaceSlots(next);
            nextSlots = null;
        }
    }

    private void replaceSlots(@Nullable Slots next) {
        Slots previous = slots;
        slots = next;
        occupiedCount = 0;
        conflictCount = 0;
        if (previous != null) {
            blocks.retireCache(previous.handle);
        }
    }
}
