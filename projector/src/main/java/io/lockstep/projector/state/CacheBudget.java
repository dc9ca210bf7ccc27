package io.lockstep.projector.state;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** The memory that the {@link StateCache}s of a node share. One may use what the others leave. Thread-safe. */
public final class CacheBudget {
    private static final long SLOW_READ_NANOS = MICROSECONDS.toNanos(100);

    /** Keeps one preempted read from dominating the mean. */
    private static final long MAX_SAMPLE_NANOS = MILLISECONDS.toNanos(2);

    private static final int SMOOTHING_READ_COUNT = 64;

    private final long capacityBytes;
    private final int cacheCount;
    private final AtomicLong usedBytes = new AtomicLong();
    private final LongAdder missCount = new LongAdder();
    private final LongAdder readAheadCount = new LongAdder();
    private volatile long meanReadNanos;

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
        readAheadCount.add(keyCount);
    }

    /** Concurrent calls may lose a sample. */
    void recordMiss(long readNanos) {
        missCount.increment();
        long mean = meanReadNanos;
        meanReadNanos = mean + (Math.min(readNanos, MAX_SAMPLE_NANOS) - mean) / SMOOTHING_READ_COUNT;
    }

    /** Returns whether the recent reads have waited for a disk, and not only for the page cache. */
    boolean isStoreSlow() {
        return meanReadNanos > SLOW_READ_NANOS;
    }
}
