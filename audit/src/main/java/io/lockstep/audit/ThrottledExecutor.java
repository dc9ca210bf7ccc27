package io.lockstep.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.DoubleSupplier;

/** Runs tasks on a loop one at a time, and pauses between them to limit their share of its time. */
final class ThrottledExecutor implements Executor {

    /** Shorter pauses would spend the budget on waking the thread. */
    private static final long MIN_PAUSE_NANOS = MILLISECONDS.toNanos(10);

    /** A task can seem long because the process was paused. */
    private static final long MAX_PAUSE_NANOS = SECONDS.toNanos(1);

    private final EventLoop loop;
    private final DoubleSupplier cpuShare;

    /** The first task is running or scheduled. A query execution submits one slice at a time, which bounds the queue. */
    private final Queue<Runnable> tasks = new ArrayDeque<>();

    private long pendingPauseNanos;

    ThrottledExecutor(EventLoop loop, DoubleSupplier cpuShare) {
        this.loop = loop;
        this.cpuShare = cpuShare;
    }

    /** Returns the pause that must follow {@code workNanos} of work. */
    long computePauseNanos(long workNanos) {
        return (long) (workNanos * (1 / cpuShare.getAsDouble() - 1));
    }

    /** Adds the pause for {@code workNanos} before the next task. */
    void chargeWork(long workNanos) {
        pendingPauseNanos += computePauseNanos(workNanos);
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (tasks.size() == 1) {
            scheduleFirstTask();
        }
    }

    private void scheduleFirstTask() {
        if (pendingPauseNanos < MIN_PAUSE_NANOS) {
            loop.execute(this::runFirstTask);
        } else {
            loop.schedule(Math.min(pendingPauseNanos, MAX_PAUSE_NANOS), this::runFirstTask);
            pendingPauseNanos = 0;
        }
    }

    private void runFirstTask() {
        long startNanos = loop.nowNanos();
        tasks.element().run();
        tasks.remove();
        chargeWork(loop.nowNanos() - startNanos);
        if (!tasks.isEmpty()) {
            scheduleFirstTask();
        }
    }
}
