package io.lockstep.runtime.memory;

import static com.google.common.base.Preconditions.checkState;

import java.util.IdentityHashMap;

/**
 * Counts the large arrays that are on their way through a node's logs and links. They are passed by reference, so each
 * counts once, however many queues hold it. A holder must release an array without first waiting for the pool.
 * Thread-safe; a small array costs one comparison. See journal/design/large-values.md.
 */
public final class LargeArrays {
    /** Smaller arrays are bounded by the windows of their streams. */
    public static final int MIN_BYTES = 256 << 10;

    private final MemoryPool pool;

    /** Guarded by itself. */
    private final IdentityHashMap<byte[], Integer> holderCounts = new IdentityHashMap<>();

    public LargeArrays(MemoryPool pool) {
        this.pool = pool;
    }

    /** Returns the pool for which work waits before it allocates a large array. */
    public MemoryPool getPool() {
        return pool;
    }

    /** Counts {@code array}, even beyond the pool's capacity, until the matching {@link #release}. */
    public void retain(byte[] array) {
        if (array.length >= MIN_BYTES) {
            synchronized (holderCounts) {
                if (holderCounts.merge(array, 1, Integer::sum) == 1) {
                    pool.forceReserve(array.length);
                }
            }
        }
    }

    public void release(byte[] array) {
        if (array.length >= MIN_BYTES && removeHolder(array)) {
            pool.release(array.length);
        }
    }

    /** Returns whether that was the last holder. */
    private boolean removeHolder(byte[] array) {
        synchronized (holderCounts) {
            int holderCount = holderCounts.merge(array, -1, Integer::sum);
            checkState(holderCount >= 0, "an array of %s bytes was released more often than retained", array.length);
            return holderCount == 0 && holderCounts.remove(array) != null;
        }
    }
}
