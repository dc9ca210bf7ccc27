package io.lockstep.runtime.system;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.runtime.os.StealTime;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Estimates the time in which this process could not run, because of a hypervisor, a CPU quota, a signal or a collector
 * pause. A thread without other work wakes up at fixed times, and counts those that it misses. Unlike the delay of an
 * event loop, the result hardly depends on the node's load. A hypervisor may favor a CPU that has been idle, so the kernel's
 * steal time counts where it is higher. See journal/design/health-model.md.
 */
final class StallProbe {
    static final long INTERVAL_NANOS = MILLISECONDS.toNanos(5);

    /** Exceeds the timer's slack and the time slice of an event loop. */
    private static final long TOLERANCE_NANOS = MILLISECONDS.toNanos(1);

    private static final long STEAL_PERIOD_NANOS = MILLISECONDS.toNanos(100);

    private final Supplier<StealTime> stealReader;
    private StealTime steal;
    private long dueNanos;
    private long periodStartNanos;
    private long stalledNanosAtPeriodStart;
    private volatile long stalledNanos;

    StallProbe(Supplier<StealTime> stealReader) {
        this.stealReader = stealReader;
        this.steal = stealReader.get();
    }

    /** Thread-safe. */
    long getStalledNanos() {
        return stalledNanos;
    }

    void runUntilInterrupted() {
        dueNanos = System.nanoTime();
        periodStartNanos = dueNanos;
        while (!Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(recordWakeUp(System.nanoTime()));
        }
    }

    /** Returns the time until the next wake-up is due. */
    long recordWakeUp(long nowNanos) {
        long lateNanos = nowNanos - dueNanos;
        if (lateNanos >= 0) {
            long missedCount = Math.floorDiv(lateNanos - TOLERANCE_NANOS, INTERVAL_NANOS) + 1;
            long previousNanos = stalledNanos;
            stalledNanos = previousNanos + missedCount * INTERVAL_NANOS;
            dueNanos += (lateNanos / INTERVAL_NANOS + 1) * INTERVAL_NANOS;
        }
        if (nowNanos - periodStartNanos >= STEAL_PERIOD_NANOS) {
            finishPeriod(nowNanos);
        }
        return dueNanos - nowNanos;
    }

    private void finishPeriod(long nowNanos) {
        StealTime previous = steal;
        steal = stealReader.get();
        long stolenNanos = Math.round(steal.computeShareSince(previous) * (nowNanos - periodStartNanos));
        stalledNanosAtPeriodStart = Math.max(stalledNanos, stalledNanosAtPeriodStart + stolenNanos);
        stalledNanos = stalledNanosAtPeriodStart;
        periodStartNanos = nowNanos;
    }
}
