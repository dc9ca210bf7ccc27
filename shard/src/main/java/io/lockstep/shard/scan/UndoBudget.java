package io.lockstep.shard.scan;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** Limits the before images that all pinned states of a node hold in memory. */
public final class UndoBudget {
    /** Admits one row of the largest size. */
    private static final long MIN_BYTES = 17 << 20;

    private final long maxBytes;
    private final Map<PinnedState, Long> bytesByPin = new LinkedHashMap<>();
    private long usedBytes;

    public UndoBudget(long maxBytes) {
        this.maxBytes = Math.max(MIN_BYTES, maxBytes);
    }

    long getMaxBytes() {
        return maxBytes;
    }

    /**
     * Charges {@code pin}, then closes pins until the total fits: those that nobody holds first, and the largest first.
     * So a scan of an old cut cannot make the scans of recent cuts fail.
     */
    void charge(PinnedState pin, long byteCount) {
        bytesByPin.merge(pin, byteCount, Long::sum);
        usedBytes += byteCount;
        while (usedBytes > maxBytes) {
            Comparator<PinnedState> evictionPriority = Comparator.comparing(
                            (PinnedState candidate) -> !candidate.isHeld())
                    .thenComparingLong(candidate -> bytesByPin.getOrDefault(candidate, 0L));
            Collections.max(bytesByPin.keySet(), evictionPriority).close();
        }
    }

    void release(PinnedState pin) {
        usedBytes -= Objects.requireNonNullElse(bytesByPin.remove(pin), 0L);
    }
}
