package io.lockstep.jdbc.balancing;

import com.google.common.hash.Hashing;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * Detects view keys that take a large share of a statement's reads. They go to any view node, because every gateway
 * can serve such a key from a shared result, whereas its owners alone would be overloaded. Thread-safe and approximate.
 */
public final class HotKeys {
    private static final int COUNTER_COUNT = 256;
    private static final int WINDOW_READS = 512;
    /** Counts are halved after each window, so this is between 3% and 6% of the reads. */
    private static final int HOT_COUNT = 32;

    private final AtomicIntegerArray counts = new AtomicIntegerArray(COUNTER_COUNT);
    private final AtomicInteger readCount = new AtomicInteger();

    /** Counts a read of {@code key} and returns whether the key is hot. */
    public boolean recordRead(@Nullable Object key) {
        if (readCount.incrementAndGet() % WINDOW_READS == 0) {
            for (int i = 0; i < COUNTER_COUNT; i++) {
                counts.lazySet(i, counts.get(i) / 2);
            }
        }
        int hash = Hashing.murmur3_32_fixed().hashInt(Objects.hashCode(key)).asInt();
        return counts.incrementAndGet(Math.floorMod(hash, COUNTER_COUNT)) > HOT_COUNT;
    }
}
