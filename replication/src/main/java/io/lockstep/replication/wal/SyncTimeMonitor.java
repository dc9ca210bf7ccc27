package io.lockstep.replication.wal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.replication.raft.DiskHealth;

/** Rates a disk by the geometric mean of its last few sync times, which one long pause hardly changes. */
final class SyncTimeMonitor {
    private static final int SMOOTHING_SAMPLE_COUNT = 4;
    private static final long MIN_SLOW_PERIOD_NANOS = SECONDS.toNanos(3);
    private static final long MAX_FAST_NANOS = MILLISECONDS.toNanos(20);
    private static final long MIN_SLOW_NANOS = MILLISECONDS.toNanos(50);

    private double meanLogarithm;
    private double meanNanos;
    private long lastSampleNanos;
    private long slowPeriodStartNanos;
    private boolean isSlow;

    void recordSync(long durationNanos, long nowNanos) {
        if (meanNanos < MIN_SLOW_NANOS) {
            slowPeriodStartNanos = nowNanos;
        }
        lastSampleNanos = durationNanos;
        meanLogarithm += (StrictMath.log1p((double) durationNanos) - meanLogarithm) / SMOOTHING_SAMPLE_COUNT;
        meanNanos = StrictMath.exp(meanLogarithm);
        isSlow = meanNanos >= MIN_SLOW_NANOS && nowNanos - slowPeriodStartNanos >= MIN_SLOW_PERIOD_NANOS;
    }

    /** If all disks become slow at once, their means rise at different times. So the last sample counts too. */
    DiskHealth getHealth() {
        if (isSlow) {
            return DiskHealth.SLOW;
        }
        return Math.max(meanNanos, (double) lastSampleNanos) <= MAX_FAST_NANOS ? DiskHealth.FAST : DiskHealth.MODERATE;
    }
}
