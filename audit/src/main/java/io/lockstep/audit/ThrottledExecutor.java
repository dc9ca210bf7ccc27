package io.lockstep.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.runtime.EventLoop;
import java.util.concurrent.Executor;

/** Runs one task at a time on a loop, and pauses between them to keep their share of its time. */
final class ThrottledExecutor implements Executor {
    private static final int CPU_PERCENT = 2;
    /** Shorter pauses would spend the budget on waking the thread. */
    private static final long MIN_PAUSE_NANOS = MILLISECONDS.toNanos(20);
    /** A task can seem long because the process was paused. */
    private static final long MAX_PAUSE_NANOS = SECONDS.toNanos(1);

    private final EventLoop loop;
    private long pendingPauseNanos;

    ThrottledExecutor(EventLoop loop) {
        this.loop = loop;
    }

    @Override
    public void execute(Runnable task) {
        if (pendingPauseNanos < MIN_PAUSE_NANOS) {
            loop.execute(() -> runTimed(task));
        } else {
            loop.schedule(Math.min(pendingPauseNanos, MAX_PAUSE_NANOS), () -> runTimed(task));
            pendingPauseNanos = 0;
        }
    }

    private void runTimed(Runnable task) {
        long startNanos = loop.nowNanos();
        task.run();
        pendingPauseNanos += (loop.nowNanos() - startNanos) * (100 - CPU_PERCENT) / CPU_PERCENT;
    }
}
