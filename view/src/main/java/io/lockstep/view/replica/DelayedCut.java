package io.lockstep.view.replica;

import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.async.TimeoutQueue;
import java.util.ArrayDeque;

/** A cut number whose changes take effect after a delay. */
final class DelayedCut extends TimeoutQueue.Entry {
    private record Change(long cut, long dueNanos) {}

    private final EventLoop loop;
    private final TimeoutQueue timeouts;
    private final Runnable listener;

    /** Ascending by time. */
    private final ArrayDeque<Change> changes = new ArrayDeque<>();

    private long lastAssignedCut;
    private long cut;

    /** {@code listener} runs after each change of {@link #getCut}. */
    DelayedCut(EventLoop loop, TimeoutQueue timeouts, Runnable listener) {
        this.loop = loop;
        this.timeouts = timeouts;
        this.listener = listener;
    }

    long getCut() {
        return cut;
    }

    /** Assigns {@code newCut} after {@code delayNanos}, and drops the earlier assignments that would follow it. */
    void assignCut(long newCut, long delayNanos) {
        if (newCut == lastAssignedCut) {
            return;
        }
        lastAssignedCut = newCut;
        long dueNanos = loop.nowNanos() + delayNanos;
        while (!changes.isEmpty() && changes.getLast().dueNanos() - dueNanos >= 0) {
            changes.removeLast();
        }
        changes.add(new Change(newCut, dueNanos));
        if (changes.size() == 1) {
            timeouts.add(this, delayNanos);
        }
    }

    @Override
    protected void onTimeout() {
        long nowNanos = loop.nowNanos();
        while (!changes.isEmpty() && changes.getFirst().dueNanos() - nowNanos <= 0) {
            cut = changes.removeFirst().cut();
        }
        if (!changes.isEmpty()) {
            timeouts.add(this, changes.getFirst().dueNanos() - nowNanos);
        }
        listener.run();
    }
}
