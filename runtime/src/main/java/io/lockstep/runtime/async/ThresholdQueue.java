package io.lockstep.runtime.async;

import io.lockstep.runtime.Cancellable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;

/** The operations of one event loop that wait for a growing number, such as a cut, in the order of their thresholds. */
public final class ThresholdQueue {
    private static final long NO_THRESHOLD = Long.MAX_VALUE;

    /** Bounds the work of one task, since each released operation continues within it. */
    private static final int MAX_RELEASED_COUNT = 128;

    private final class Waiter extends TimeoutQueue.Entry implements Cancellable {
        final LoopFuture<Boolean> result = new LoopFuture<>();
        final long sequence = nextSequence++;
        final long threshold;

        Waiter(long threshold) {
            this.threshold = threshold;
        }

        @Override
        protected void onTimeout() {
            cancel();
            result.complete(false);
        }

        @Override
        public void cancel() {
            timeouts.remove(this);
            waiters.remove(this);
            lowestThreshold = waiters.isEmpty() ? NO_THRESHOLD : waiters.first().threshold;
        }
    }

    private final TreeSet<Waiter> waiters = new TreeSet<>(
            Comparator.<Waiter>comparingLong(waiter -> waiter.threshold).thenComparingLong(waiter -> waiter.sequence));
    private final TimeoutQueue timeouts;
    private volatile long lowestThreshold = NO_THRESHOLD;
    private long nextSequence;

    public ThresholdQueue(TimeoutQueue timeouts) {
        this.timeouts = timeouts;
    }

    /** The result is true once the waiter is released, and false after {@code timeoutNanos}. It may be cancelled. */
    public LoopFuture<Boolean> addWaiter(long threshold, long timeoutNanos) {
        Waiter waiter = new Waiter(Math.min(threshold, NO_THRESHOLD - 1));
        waiters.add(waiter);
        timeouts.add(waiter, timeoutNanos);
        lowestThreshold = waiters.first().threshold;
        waiter.result.setOperation(waiter);
        return waiter.result;
    }

    /** Releases a bounded number of the waiters whose threshold is at most {@code value}. Returns whether any remain. */
    public boolean releaseThrough(long value) {
        release(value, MAX_RELEASED_COUNT);
        return isReachedBy(value);
    }

    /** Releases every waiter, whatever its threshold. */
    public void releaseAll() {
        release(NO_THRESHOLD, Integer.MAX_VALUE);
    }

    /** Returns whether {@code value} would release a waiter. Thread-safe, so that a publisher wakes the loop only then. */
    public boolean isReachedBy(long value) {
        long threshold = lowestThreshold;
        return threshold <= value && threshold != NO_THRESHOLD;
    }

    public boolean isEmpty() {
        return waiters.isEmpty();
    }

    private void release(long value, int maxCount) {
        if (!isReachedBy(value)) {
            return;
        }
        // A released operation may add itself again.
        List<Waiter> released = new ArrayList<>();
        while (released.size() < maxCount && isReachedBy(value)) {
            released.add(waiters.first());
            released.getLast().cancel();
        }
        for (Waiter waiter : released) {
            waiter.result.complete(true);
        }
    }
}
