package io.lockstep.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Spaces fsyncs and append batches under load. One round costs several thread wake-ups, socket writes and a device
 * flush however few entries it carries, so the interval grows with the entry rate. A lightly loaded node never waits.
 * journal/consensus.md has the measurements.
 */
final class FlushPacer {
    private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(3);

    /** 3,000 entries per second, more than one client that writes in a loop produces. */
    private static final long UNPACED_ENTRIES_PER_TICK = 300;

    private static final long INTERVAL_NANOS_PER_ENTRY_PER_TICK = 2_000;

    private long entryCountAtLastTick;
    private long intervalNanos;
    private long lastFlushNanos;

    /** Takes the number of entries appended since the start. */
    void tick(long entryCount) {
        long excessCount = entryCount - entryCountAtLastTick - UNPACED_ENTRIES_PER_TICK;
        intervalNanos = Math.clamp(excessCount * INTERVAL_NANOS_PER_ENTRY_PER_TICK, 0, MAX_INTERVAL_NANOS);
        entryCountAtLastTick = entryCount;
    }

    void recordFlush(long nowNanos) {
        lastFlushNanos = nowNanos;
    }

    /** Returns how long the next flush must wait. */
    long computeDelayNanos(long nowNanos) {
        return Math.clamp(intervalNanos - (nowNanos - lastFlushNanos), 0, intervalNanos);
    }
}
