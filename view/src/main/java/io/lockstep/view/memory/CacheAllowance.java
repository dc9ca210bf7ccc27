package io.lockstep.view.memory;

import io.lockstep.runtime.memory.MemoryPool;

/** Bounds the part of an {@link Arena} that holds hash caches, which only speed up access to blocks. Thread-safe. */
public final class CacheAllowance {

    private static final int GUARANTEED_DIVISOR = 12;
    private static final int SPARE_DIVISOR = 3;

    /** Spare memory is taken up to this share of the arena's limit, and returned beyond the next. */
    private static final double GROWTH_THRESHOLD = 0.85;

    private static final double RELEASE_THRESHOLD = 0.95;

    /** Whether a cache is worth more than the blocks that would fit in its memory. */
    public enum Priority {
        GUARANTEED,
        SPARE_MEMORY_ONLY
    }

    private final Arena arena;
    private final long limitBytes;
    private final MemoryPool guaranteed;
    private final MemoryPool spare;

    CacheAllowance(Arena arena, long limitBytes) {
        this.arena = arena;
        this.limitBytes = limitBytes;
        guaranteed = new MemoryPool("view_hash_caches", limitBytes / GUARANTEED_DIVISOR);
        spare = new MemoryPool("view_encoded_heads", limitBytes / SPARE_DIVISOR);
    }

    public MemoryPool getPool(Priority priority) {
        return priority == Priority.GUARANTEED ? guaranteed : spare;
    }

    /** Returns what one more cache may take, which leaves some memory for the next. */
    public long getAvailableBytes(Priority priority) {
        long byteCount = getPool(priority).getAvailableBytes();
        if (priority == Priority.SPARE_MEMORY_ONLY) {
            byteCount = Math.min(byteCount, (long) (GROWTH_THRESHOLD * limitBytes) - arena.getAllocatedBytes());
        }
        return byteCount - byteCount / 3;
    }

    public boolean needsRelease(Priority priority) {
        return priority == Priority.SPARE_MEMORY_ONLY && arena.getAllocatedBytes() > RELEASE_THRESHOLD * limitBytes;
    }
}
