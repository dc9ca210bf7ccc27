package io.lockstep.projector.state;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** The memory that the {@link StateCache}s of a node share. One may use what the others leave. Thread-safe. */
public final class CacheBudget {
    private final long capacityBytes;
    private final int cacheCount;
    private final AtomicLong usedBytes = new AtomicLong();
    private final LongAdder missCount = new LongAdder();
    private final LongAdder readAheadCount = new LongAdder();

    public CacheBudget(long capacityBytes, int cacheCount) {
        this.capacityBytes = capacityBytes;
        this.cacheCount = cacheCount;
    }

    public long usedBytes() {
        return usedBytes.get();
    }

    public long missCount() {
        return missCount.sum();
    }

    /** Returns how many of the misses were read off the event loops. */
    public long readAheadCount() {
        return readAheadCount.sum();
    }

    /** Returns what one cache may use whatever the others do. */
    long getGuaranteedBytes() {
        return capacityBytes / cacheCount;
    }

    /** Returns the capacity of a cache that has reported {@code reportedBytes} through {@link #addUsedBytes}. */
    long computeLimitBytes(long reportedBytes) {
        return Math.max(getGuaranteedBytes(), capacityBytes - (usedBytes.get() - reportedBytes));
    }

    void addUsedBytes(long byteCount) {
        usedBytes.addAndGet(byteCount);
    }

    void countReadAhead(int keyCount) {
        missCount.add(keyCount);
        readAheadCount.add(keyCount);
    }

    void countMiss() {
        missCount.increment();
    }
}
