package io.lockstep.gateway.lane;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.runtime.memory.LruCache;

/**
 * The sequence ranges that a node or a request has reserved. Ranges grow with the rate of use, so occasional inserts leave no
 * gaps and a bulk load rarely calls the controller. Thread-safe.
 */
public final class SequenceCache {
    /** A range is not used for longer than this, so that {@code setval} can outwait the ranges of all nodes. */
    public static final long RANGE_LIFETIME_NANOS = SECONDS.toNanos(1);

    private static final int MAX_RANGE_SIZE = 65_536;
    private static final int VALUES_PER_PREFETCHED_VALUE = 16;
    private static final int MAX_SEQUENCE_COUNT = 4096;

    private static final class Range {
        long next;
        long end;
        long requestNanos;
        long recentUseCount;
    }

    private final LruCache<Integer, Range> ranges = new LruCache<>(MAX_SEQUENCE_COUNT);

    /** Returns an unused argument for {@link Sequence#getValue}, or -1 if a range must be reserved first. */
    public synchronized long takeCallCount(int counterId, long nowNanos) {
        Range range = ranges.get(counterId);
        if (range != null && nowNanos - range.requestNanos > RANGE_LIFETIME_NANOS) {
            ranges.remove(counterId);
        } else if (range != null && range.next < range.end) {
            return range.next++;
        }
        return -1;
    }

    public synchronized int chooseRangeSize(int counterId) {
        Range range = ranges.get(counterId);
        return range == null ? 1 : Math.clamp(range.recentUseCount / VALUES_PER_PREFETCHED_VALUE, 1, MAX_RANGE_SIZE);
    }

    /** Stores a range whose value {@code first} the caller uses itself. */
    public synchronized void addRange(int counterId, long first, int size, long requestNanos) {

        Range range = ranges.computeIfAbsent(counterId, _ -> new Range());
        range.recentUseCount += size;
        // Replies may arrive out of order, and a session's values must increase.
        if (first >= range.end) {
            range.next = first + 1;
            range.end = first + size;
            range.requestNanos = requestNanos;
        }
    }
}
