package io.lockstep.shard.scan;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** Limits the before images and the unwritten changes that all pinned states of a lane hold in memory. */
public final class UndoBudget {
    /** Admits one row of the largest size. */
    private static final long MIN_BYTES = 17 << 20;

    /** Pinned states that were loaded at the same written index of a shard share the pages of its changes. */
    private record ChangeSource(int shardId, long writtenIndex) {}

    private static final class RetainedChanges {
        int pinCount;
        long byteCount;
    }

    private final long maxBytes;
    private final long maxRetainedBytes;
    private final Map<ChangeSource, RetainedChanges> retainedChanges = new HashMap<>();
    private final Map<PinnedState, ChangeSource> sourcesByPin = new HashMap<>();
    private final Map<PinnedState, Long> bytesByPin = new LinkedHashMap<>();
    private long usedBytes;
    private long retainedBytes;

    public UndoBudget(long totalBytes) {
        this.maxBytes = Math.max(MIN_BYTES, totalBytes * 5 / 8);
        this.maxRetainedBytes = totalBytes * 3 / 8;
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

    /** Lets {@code pin} keep the first {@code byteCount} bytes of changes after {@code writtenIndex}, if they fit. */
    boolean tryRetainChanges(PinnedState pin, int shardId, long writtenIndex, long byteCount) {
        ChangeSource source = new ChangeSource(shardId, writtenIndex);
        RetainedChanges retained = retainedChanges.getOrDefault(source, new RetainedChanges());
        long addedBytes = Math.max(0, byteCount - retained.byteCount);
        if (retainedBytes + addedBytes > maxRetainedBytes) {
            return false;
        }
        retainedBytes += addedBytes;
        retained.byteCount += addedBytes;
        retained.pinCount++;
        retainedChanges.put(source, retained);
        sourcesByPin.put(pin, source);
        return true;
    }

    void release(PinnedState pin) {
        usedBytes -= Objects.requireNonNullElse(bytesByPin.remove(pin), 0L);
        ChangeSource source = sourcesByPin.remove(pin);
        RetainedChanges retained = retainedChanges.get(source);
        if (retained != null && --retained.pinCount == 0) {
            retainedBytes -= retained.byteCount;
            retainedChanges.remove(source);
        }
    }
}
