package io.lockstep.controller.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;

/** Measures how long a task waits for this node's event loops, whether for their other work or for a core. */
final class LoopDelayProbe {
    private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(25);
    private static final int SMOOTHING_SAMPLE_COUNT = 40;

    /** One long pause must not look like a lasting delay. */
    private static final long MAX_SAMPLE_NANOS = MILLISECONDS.toNanos(50);

    private final NodeRuntime runtime;
    private final EventLoop timerLoop;
    private volatile long averageNanos;
    private int loopIndex;

    LoopDelayProbe(NodeRuntime runtime, EventLoop timerLoop) {
        this.runtime = runtime;
        this.timerLoop = timerLoop;
        scheduleProbe();
    }

    /** Thread-safe. */
    long getAverageNanos() {
        return averageNanos;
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
        scheduleProbe();
    }
}
