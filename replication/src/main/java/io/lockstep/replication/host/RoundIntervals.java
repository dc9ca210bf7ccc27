package io.lockstep.replication.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.replication.raft.RaftTiming;

/**
 * Chooses the interval between replication rounds. An fsync and a message cost the same however few entries they carry,
 * so it grows with the entry rate and with the utilization of the event loop. A lightly loaded node never waits.
 */
public final class RoundIntervals {
    public static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(3);

    /** 500 entries per second. Fewer rarely share a round. */
    private static final long MIN_PACED_ENTRIES_PER_TICK = 50;

    /** 3,000 entries per second, more than one client that writes in a loop produces. */
    private static final long HIGH_RATE_ENTRIES_PER_TICK = 300;

    private static final long INTERVAL_NANOS_PER_ENTRY_PER_TICK = 5_000;

    // A saturated loop gets about 75% of a core that it shares with fsyncs, compaction and the collector.
    private static final double MIN_PACED_UTILIZATION = 0.5;
    private static final double SATURATED_UTILIZATION = 0.75;
    private static final double UTILIZATION_SMOOTHING = 0.25;

    private long minimumIntervalNanos;
    private long entryCountAtLastTick;
    private long cpuNanosAtLastTick;
    private double utilization;

    void setMinimumInterval(long nanos) {
        minimumIntervalNanos = nanos;
    }

    /** Call it once per tick, with the entries appended and the loop's CPU time since the start. */
    long computeNextInterval(long totalEntryCount, long totalCpuNanos) {
        long entryCount = totalEntryCount - entryCountAtLastTick;
        double tickUtilization = Math.min(1, (double) (totalCpuNanos - cpuNanosAtLastTick) / RaftTiming.TICK_NANOS);
        entryCountAtLastTick = totalEntryCount;
        cpuNanosAtLastTick = totalCpuNanos;
        utilization += (tickUtilization - utilization) * UTILIZATION_SMOOTHING;
        if (entryCount <= MIN_PACED_ENTRIES_PER_TICK) {
            return 0;
        }
        long byRate = (entryCount - HIGH_RATE_ENTRIES_PER_TICK) * INTERVAL_NANOS_PER_ENTRY_PER_TICK;
        long byUtilization = (long) (MAX_INTERVAL_NANOS
                * (utilization - MIN_PACED_UTILIZATION)
                / (SATURATED_UTILIZATION - MIN_PACED_UTILIZATION));
        return Math.max(minimumIntervalNanos, Math.clamp(Math.max(byRate, byUtilization), 0, MAX_INTERVAL_NANOS));
    }
}
