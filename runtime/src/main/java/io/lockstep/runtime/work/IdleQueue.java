package io.lockstep.runtime.work;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Runs the slices of long jobs in turn, each after an iteration of the event loop that had almost no other work. On a
 * saturated loop they still get a quarter of the time. See journal/design/parallel-builds.md.
 */
public final class IdleQueue<T> {
    private static final long IDLE_ITERATION_NANOS = MICROSECONDS.toNanos(100);
    private static final int MAX_WAIT_PER_SLICE_TIME = 3;

    /** A slice that the operating system has preempted must not stop the jobs for long. */
    private static final long MAX_WAIT_NANOS = MILLISECONDS.toNanos(10);

    private final EventLoop loop;
    private final Consumer<T> sliceRunner;
    private final SequencedSet<T> jobs = new LinkedHashSet<>();
    private boolean isScheduled;
    private long scheduledNanos;
    private long deadlineNanos;

    public IdleQueue(EventLoop loop, Consumer<T> sliceRunner) {
        this.loop = loop;
        this.sliceRunner = sliceRunner;
        deadlineNanos = loop.nowNanos();
    }

    /** Requests one slice of {@code job}, unless one is already due. */
    public void add(T job) {
        jobs.add(job);
        scheduleIfDue();
    }

    public void remove(T job) {
        jobs.remove(job);
    }

    private void scheduleIfDue() {
        if (!isScheduled && !jobs.isEmpty()) {
            isScheduled = true;
            scheduledNanos = loop.nowNanos();
            loop.executeAtLowPriority(this::runSliceIfIdle);
        }
    }

    private void runSliceIfIdle() {
        long startNanos = loop.nowNanos();
        if (!jobs.isEmpty() && (startNanos - scheduledNanos < IDLE_ITERATION_NANOS || startNanos >= deadlineNanos)) {
            sliceRunner.accept(jobs.removeFirst());
            long endNanos = loop.nowNanos();
            deadlineNanos = endNanos + Math.min(MAX_WAIT_PER_SLICE_TIME * (endNanos - startNanos), MAX_WAIT_NANOS);
        }
        isScheduled = false;
        scheduleIfDue();
    }
}
