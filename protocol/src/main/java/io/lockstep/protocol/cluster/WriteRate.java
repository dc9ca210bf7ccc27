package io.lockstep.protocol.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Tells from the cuts whether the cluster has so many writes that its clients would notice a cold or a moving leader. */
public final class WriteRate {
    private static final int MIN_HIGH_ENTRIES_PER_SECOND = 500;

    private long entryCount = -1;
    private boolean isHigh;

    /** Takes the latest cut, {@code elapsedNanos} after the previous call. */
    public void recordCut(Cut cut, long elapsedNanos) {
        long previousCount = entryCount;
        entryCount = cut.countEntries();
        isHigh = previousCount >= 0
                && entryCount - previousCount >= MIN_HIGH_ENTRIES_PER_SECOND * elapsedNanos / SECONDS.toNanos(1);
    }

    public boolean isHigh() {
        return isHigh;
    }
}
