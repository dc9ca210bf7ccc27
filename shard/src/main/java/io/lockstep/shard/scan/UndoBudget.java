package io.lockstep.shard.scan;

/** Limits the before images that all pinned states of a node hold in memory. */
public final class UndoBudget {
    private static final long MIN_BYTES = 8 << 20;

    private final long maxBytes;
    private long usedBytes;

    public UndoBudget(long maxBytes) {
        this.maxBytes = Math.max(MIN_BYTES, maxBytes);
    }

    void add(long byteCount) {
        usedBytes += byteCount;
    }

    boolean isExhausted() {
        return usedBytes > maxBytes;
    }
}
