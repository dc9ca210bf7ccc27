package io.lockstep.replication.host;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.replication.raft.RaftTiming;

/** Measures the load from which {@link io.lockstep.runtime.PacingPolicy} chooses the interval between rounds. */
final class LoadMeter {
    private static final long TICKS_PER_SECOND = SECONDS.toNanos(1) / RaftTiming.TICK_NANOS;
    private static final double UTILIZATION_SMOOTHING = 0.25;

    private long entryCountAtLastTick;
    private long cpuNanosAtLastTick;
    private long entriesPerSecond;
    private double utilization;

    /** Takes the entries appended and the loop's CPU time since the start. */
    void recordTick(long totalEntryCount, long totalCpuNanos) {
        double tickUtilization = Math.min(1, (double) (totalCpuNanos - cpuNanosAtLastTick) / RaftTiming.TICK_NANOS);
        utilization += (tickUtilization - utilization) * UTILIZATION_SMOOTHING;
        entriesPerSecond = (totalEntryCount - entryCountAtLastTick) * TICKS_PER_SECOND;
        entryCountAtLastTick = totalEntryCount;
        cpuNanosAtLastTick = totalCpuNanos;
    }

    long entriesPerSecond() {
        return entriesPerSecond;
    }

    double utilization() {
        return utilization;
    }
}
