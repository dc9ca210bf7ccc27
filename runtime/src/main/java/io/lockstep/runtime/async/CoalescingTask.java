package io.lockstep.runtime.async;

import io.lockstep.runtime.EventLoop;
import java.util.concurrent.Executor;

/** A task that is queued at most once, however often it is requested. It may request itself again while it runs. */
public final class CoalescingTask {
    private final Executor executor;
    private final Runnable runner;
    private boolean isScheduled;

    /** @param executor a method of the caller's event loop, such as {@code loop::executeAfterEvents} */
    public CoalescingTask(Executor executor, Runnable task) {
        this.executor = executor;
        this.runner = () -> {
            isScheduled = false;
            task.run();
        };
    }

    /** Returns a task that runs {@code delayNanos} after the first request. */
    public static CoalescingTask withDelay(EventLoop loop, long delayNanos, Runnable task) {
        return new CoalescingTask(runner -> loop.schedule(delayNanos, runner), task);
    }

    public void schedule() {
        if (!isScheduled) {
            isScheduled = true;
            executor.execute(runner);
        }
    }

    public boolean isScheduled() {
        return isScheduled;
    }
}
