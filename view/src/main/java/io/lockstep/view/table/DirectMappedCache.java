package io.lockstep.view.table;

import static io.lockstep.view.memory.Prefetcher.CACHE_LINE_BYTES;

import com.google.common.math.IntMath;
import io.lockstep.runtime.memory.NativeMemory;
import io.lockstep.runtime.work.BackgroundScheduler;
import io.lockstep.view.memory.Arena;
import io.lockstep.view.memory.CacheAllowance;
import io.lockstep.view.memory.Prefetcher;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The memory of a cache with one slot for each hash, which readers fill and the writer sizes. It grows while keys displace
 * each other and the node's {@link CacheAllowance} lasts, and is freed when nobody uses it. Resizing
 * discards the content.
 */
final class DirectMappedCache {

    private static final int MIN_SLOT_COUNT = 64;
    private static final int INITIAL_SLOT_COUNT = 1024;
    private static final int GROWTH_FACTOR = 4;

    /** The cache grows once one in this many slots has changed its key, unless most slots are still empty. */
    private static final int CONFLICT_DIVISOR = 16;

    private static final int MIN_OCCUPANCY_DIVISOR = 3;

    /** The first access to new memory can take milliseconds, so more than this is cleared in the background. */
    private static final int MAX_INLINE_CLEARED_BYTES = 256 << 10;

    private static final int CLEARED_BYTES_PER_TICK = 16 << 20;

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
    private final CacheAllowance allowance;
    private final CacheAllowance.Priority priority;
    private volatile @Nullable Slots slots;
    private @Nullable Slots nextSlots;
    private int submittedBytes;
    private volatile int clearedBytes;
    private int idleTickCount;

    // Any thread writes these statistics, and a lost update does no harm.
    private int occupiedCount;
    private int conflictCount;
    private boolean isUsed;

    DirectMappedCache(BlockTable blocks, CacheAllowance.Priority priority) {
        this.blocks = blocks;
        this.priority = priority;
        allowance = blocks.getArena().getCacheAllowance();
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

    /** Adds the slots of the first {@code count} {@code hashes}. */
    void addSlotAddresses(long[] hashes, int count, Prefetcher prefetcher) {
        Slots current = slots;
        for (int i = 0; current != null && i < count; i++) {
            prefetcher.addAddress(current.getAddress(hashes[i]));
        }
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
    boolean onTick(long maxCount, int slotBytes, Executor background) {
        if (clearedBytes < submittedBytes) {
            return true;
        }
        idleTickCount = isUsed ? 0 : Math.min(idleTickCount + 1, MAX_IDLE_TICKS);
        if (idleTickCount == MAX_IDLE_TICKS || maxCount == 0 || allowance.needsRelease(priority)) {
            isUsed = false;
            close();
            return idleTickCount < MAX_IDLE_TICKS;
        }
        Slots current = slots;
        if (nextSlots == null && isUsed) {
            int limit = Math.clamp(maxCount, MIN_SLOT_COUNT, MAX_BYTES / slotBytes);
            if (current == null || current.slotBytes != slotBytes) {
                allocateSlots(
                        MIN_SLOT_COUNT,
                        Math.min(limit, current == null ? INITIAL_SLOT_COUNT : current.count + MIN_SLOT_COUNT),
                        slotBytes);
            } else if (conflictCount > current.count / CONFLICT_DIVISOR
                    && occupiedCount > current.count / MIN_OCCUPANCY_DIVISOR) {
                allocateSlots(
                        current.count + current.count / 2, Math.min(limit, GROWTH_FACTOR * current.count), slotBytes);
            }
        }
        isUsed = false;
        if (nextSlots != null) {
            clearSlice(nextSlots, background);
        }
        return true;
    }

    /** Frees the memory. No background task may be running. */
    void close() {
        replaceSlots(null);
        if (nextSlots != null) {
            retireSlots(nextSlots);
            nextSlots = null;
        }
    }

    private void allocateSlots(int minCount, int maxCount, int slotBytes) {
        int count = Math.clamp((allowance.getAvailableBytes(priority) - CACHE_LINE_BYTES) / slotBytes, 0, maxCount);
        if (count < minCount) {
            return;
        }
        while (!IntMath.isPrime(count)) {
            count--;
        }
        long handle = blocks.getArena().allocate(Arena.Pool.COMPACT, count * slotBytes + CACHE_LINE_BYTES);
        allowance.getPool(priority).forceReserve(Arena.getLength(handle));
        long firstAddress = (Arena.getAddress(handle) + CACHE_LINE_BYTES - 1) & -CACHE_LINE_BYTES;
        nextSlots = new Slots(handle, firstAddress, count, slotBytes, Long.divideUnsigned(-1, count) + 1);
        submittedBytes = 0;
        clearedBytes = 0;
    }

    private void clearSlice(Slots next, Executor background) {
        int totalBytes = next.count * next.slotBytes;
        int start = submittedBytes;
        int end = Math.min(start + CLEARED_BYTES_PER_TICK, totalBytes);
        submittedBytes = end;
        Executor executor = end - start > MAX_INLINE_CLEARED_BYTES ? background : Runnable::run;
        executor.execute(() -> {
            for (int offset = start; offset < end; offset += MAX_INLINE_CLEARED_BYTES) {
                NativeMemory.clear(next.firstAddress + offset, Math.min(MAX_INLINE_CLEARED_BYTES, end - offset));
                BackgroundScheduler.yieldIfDue();
            }
            clearedBytes = end;
        });
        if (clearedBytes == totalBytes) {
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
            retireSlots(previous);
        }
    }

    private void retireSlots(Slots retired) {
        allowance.getPool(priority).release(Arena.getLength(retired.handle));
        blocks.retireCache(retired.handle);
    }
}
