package io.lockstep.shard.scan;

/** Limits the before images that all pinned states of a node hold in memory. */
public final class UndoBudget {
    private final long maxBytes;
    private long usedBytes;

    public UndoBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    void add(long byteCount) {
        usedBytes += byteCount;
    }

    boolean isExhausted() {
        return usedBytes > maxBytes;
    }
}
