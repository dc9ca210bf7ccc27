package io.lockstep.controller.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;

/**
 * Measures how long a task waits for this node's event loops, whether for their other work or for a core, and the share of the
 * time in which the process cannot run at all. Only the first depends on the load. See journal/design/health-model.md.
 */
final class SpeedProbe {
    private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(25);
    private static final int SMOOTHING_SAMPLE_COUNT = 40;

    /** One long pause must not look like a lasting delay. */
    private static final long MAX_SAMPLE_NANOS = MILLISECONDS.toNanos(50);

    private static final long STALL_WINDOW_NANOS = MILLISECONDS.toNanos(100);

    /** A window that a long pause has stretched counts like any other, so one pause raises the share by at most an eighth. */
    private static final int SMOOTHING_WINDOW_COUNT = 8;

    private final NodeRuntime runtime;
    private final EventLoop timerLoop;
    private volatile long averageNanos;
    private int loopIndex;
    private double stallShare;
    private long windowStartNanos;
    private long stalledNanosAtWindowStart;

    SpeedProbe(NodeRuntime runtime, EventLoop timerLoop) {
        this.runtime = runtime;
        this.timerLoop = timerLoop;
        startWindow();
        scheduleProbe();
    }

    /** Thread-safe. */
    long getLoopDelayNanos() {
        return averageNanos;
    }

    int getStallPercent() {
        return (int) Math.round(100 * stallShare);
    }

    private void scheduleProbe() {
        long dueNanos = timerLoop.nowNanos() + INTERVAL_NANOS;
        loopIndex = (loopIndex + 1) % runtime.loopCount();
        timerLoop.schedule(
                INTERVAL_NANOS,
                () -> runtime.loop(loopIndex).execute(() -> timerLoop.execute(() -> recordSample(dueNanos))));
    }

    private void recordSample(long dueNanos) {
        long previousNanos = averageNanos;
        long sampleNanos = Math.min(timerLoop.nowNanos() - dueNanos, MAX_SAMPLE_NANOS);
        averageNanos = previousNanos + (sampleNanos - previousNanos) / SMOOTHING_SAMPLE_COUNT;
        long windowNanos = timerLoop.nowNanos() - windowStartNanos;
        if (windowNanos >= STALL_WINDOW_NANOS) {
            double share = Math.min(1, (double) (runtime.getStalledNanos() - stalledNanosAtWindowStart) / windowNanos);
            stallShare += (share - stallShare) / SMOOTHING_WINDOW_COUNT;
            startWindow();
        }
        scheduleProbe();
    }

    private void startWindow() {
        windowStartNanos = timerLoop.nowNanos();
        stalledNanosAtWindowStart = runtime.getStalledNanos();
    }
}
