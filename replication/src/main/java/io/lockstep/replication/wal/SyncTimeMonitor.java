package io.lockstep.replication.wal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.replication.raft.DiskHealth;

/**
 * Rates a disk by the geometric mean of its last few sync times, which one long pause hardly changes. Under load, writes
 * queue behind slow syncs, so a shorter series of them suffices. See journal/design/health-model.md.
 */
final class SyncTimeMonitor {
    private static final int SMOOTHING_SAMPLE_COUNT = 4;
    private static final long MIN_SLOW_PERIOD_NANOS = SECONDS.toNanos(3);
    private static final long MAX_FAST_NANOS = MILLISECONDS.toNanos(20);
    private static final long MIN_SLOW_NANOS = MILLISECONDS.toNanos(50);

    /** As long as the single sync that counts as a stall. */
    private static final long MIN_SLOW_SERIES_NANOS = MILLISECONDS.toNanos(500);

    private static final int MIN_SLOW_SERIES_SYNC_COUNT = 3;
    private static final int MIN_SLOW_SERIES_ENTRY_COUNT = 100;

    // The consecutive slow syncs up to the last one.
    private long seriesNanos;
    private long seriesSyncCount;
    private long seriesEntryCount;

    private double meanLogarithm;
    private double meanNanos;
    private long lastSampleNanos;
    private long slowPeriodStartNanos;
    private boolean isSlow;

    /** {@code entryCount} entries were appended since the previous call. */
    void recordSync(long durationNanos, long entryCount, long nowNanos) {
        boolean continuesSeries = durationNanos >= MIN_SLOW_NANOS;
        seriesNanos = continuesSeries ? seriesNanos + durationNanos : 0;
        seriesSyncCount = continuesSeries ? seriesSyncCount + 1 : 0;
        seriesEntryCount = continuesSeries ? seriesEntryCount + entryCount : 0;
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
        if (isSlow
                || (seriesNanos >= MIN_SLOW_SERIES_NANOS
                        && seriesSyncCount >= MIN_SLOW_SERIES_SYNC_COUNT
                        && seriesEntryCount >= MIN_SLOW_SERIES_ENTRY_COUNT)) {
            return DiskHealth.SLOW;
        }
        return Math.max(meanNanos, (double) lastSampleNanos) <= MAX_FAST_NANOS ? DiskHealth.FAST : DiskHealth.MODERATE;
    }
}
