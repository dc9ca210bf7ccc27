package io.lockstep.projector.stage;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Runs the slices of building stages in turn, each after an iteration of the event loop that had almost no other work. On a
 * saturated loop they still get a quarter of the time. See journal/design/parallel-builds.md.
 */
final class BuildQueue {
    private static final long IDLE_ITERATION_NANOS = MICROSECONDS.toNanos(100);
    private static final int MAX_WAIT_PER_SLICE_TIME = 3;

    /** A slice that the operating system has preempted must not stop the builds for long. */
    private static final long MAX_WAIT_NANOS = MILLISECONDS.toNanos(10);

    private final EventLoop loop;
    private final Consumer<Stage> sliceRunner;
    private final SequencedSet<Stage> stages = new LinkedHashSet<>();
    private boolean isScheduled;
    private long scheduledNanos;
    private long deadlineNanos;

    BuildQueue(EventLoop loop, Consumer<Stage> sliceRunner) {
        this.loop = loop;
        this.sliceRunner = sliceRunner;
        deadlineNanos = loop.nowNanos();
    }

    void add(Stage stage) {
        stages.add(stage);
        scheduleIfDue();
    }

    void remove(Stage stage) {
        stages.remove(stage);
    }

    private void scheduleIfDue() {
        if (!isScheduled && !stages.isEmpty()) {
            isScheduled = true;
            scheduledNanos = loop.nowNanos();
            loop.executeAtLowPriority(this::runSliceIfIdle);
        }
    }

    private void runSliceIfIdle() {
        long startNanos = loop.nowNanos();
        if (!stages.isEmpty() && (startNanos - scheduledNanos < IDLE_ITERATION_NANOS || startNanos >= deadlineNanos)) {
            sliceRunner.accept(stages.removeFirst());
            long endNanos = loop.nowNanos();
            deadlineNanos = endNanos + Math.min(MAX_WAIT_PER_SLICE_TIME * (endNanos - startNanos), MAX_WAIT_NANOS);
        }
        isScheduled = false;
        scheduleIfDue();
    }
}
