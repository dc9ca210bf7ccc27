package io.lockstep.replication.wal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.replication.raft.DiskHealth;

/** Rates a disk by the geometric mean of its sync times in consecutive windows, which one long pause hardly changes. */
final class SyncTimeMonitor {
    private static final long MIN_WINDOW_NANOS = SECONDS.toNanos(5);
    private static final int MIN_WINDOW_SAMPLE_COUNT = 4;
    private static final long MAX_FAST_NANOS = MILLISECONDS.toNanos(20);
    private static final long MIN_SLOW_NANOS = MILLISECONDS.toNanos(100);

    private long windowStartNanos;
    private int sampleCount;
    private double logarithmSum;
    private double previousMeanNanos;
    private long lastSampleNanos;

    void recordSync(long durationNanos, long nowNanos) {
        if (sampleCount++ == 0) {
            windowStartNanos = nowNanos - durationNanos;
        }
        lastSampleNanos = durationNanos;
        logarithmSum += StrictMath.log1p((double) durationNanos);
        if (sampleCount >= MIN_WINDOW_SAMPLE_COUNT && nowNanos - windowStartNanos >= MIN_WINDOW_NANOS) {
            previousMeanNanos = StrictMath.exp(logarithmSum / sampleCount);
            sampleCount = 0;
            logarithmSum = 0;
        }
    }

    /** If all disks become slow at once, their windows end at different times. So the last sample counts too. */
    DiskHealth getHealth() {
        if (previousMeanNanos >= MIN_SLOW_NANOS) {
            return DiskHealth.SLOW;
        }
        return Math.max(previousMeanNanos, (double) lastSampleNanos) <= MAX_FAST_NANOS
                ? DiskHealth.FAST
                : DiskHealth.MODERATE;
    }
}
