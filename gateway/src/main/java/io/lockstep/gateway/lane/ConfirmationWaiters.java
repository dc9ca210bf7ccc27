package io.lockstep.gateway.lane;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.async.ThresholdQueue;
import io.lockstep.runtime.async.TimeoutQueue;

/** The reads of one event loop that wait for {@link ConfirmedCuts}, in the order of their start. */
public final class ConfirmationWaiters {
    /** A request may be lost, or reach a former leader. */
    private static final long RETRY_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

    private final ConfirmedCuts confirmedCuts;
    private final EventLoop loop;
    private final ThresholdQueue queue;
    private final Runnable releaseTask = this::releaseWaiters;

    public ConfirmationWaiters(ConfirmedCuts confirmedCuts, EventLoop loop) {
        this.confirmedCuts = confirmedCuts;
        this.loop = loop;
        this.queue = new ThresholdQueue(new TimeoutQueue(loop));
        confirmedCuts.addListener(this::scheduleReleaseIfDue);
    }

    /** Completes when {@link ConfirmedCuts#findCut} succeeds, or when the caller should ask again. It may be cancelled. */
    public LoopFuture<Boolean> awaitConfirmation(long startNanos) {
        LoopFuture<Boolean> release = queue.addWaiter(startNanos, RETRY_INTERVAL_NANOS);
        confirmedCuts.requestConfirmation();
        // A confirmation may have arrived before the waiter was added.
        scheduleReleaseIfDue();
        return release;
    }

    private void scheduleReleaseIfDue() {
        if (queue.isReachedBy(confirmedCuts.getExpiryNanos())) {
            loop.execute(releaseTask);
        }
    }

    private void releaseWaiters() {
        if (queue.releaseThrough(confirmedCuts.getExpiryNanos())) {
            loop.execute(releaseTask);
        }
    }
}
