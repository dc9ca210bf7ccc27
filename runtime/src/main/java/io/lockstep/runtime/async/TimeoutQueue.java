package io.lockstep.runtime.async;

import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Timeouts that are usually removed before they expire. They share one timer of the event loop, and an entry stores its
 * own heap index, so adding and removing one allocates nothing.
 */
public final class TimeoutQueue {
    /** The state of a pending operation. It is in at most one queue, and may be added again. */
    public abstract static class Entry {
        private long deadlineNanos;
        private int heapIndex = NOT_QUEUED;

        /** Runs after the entry has been removed from its queue. */
        protected abstract void onTimeout();
    }

    private static final int NOT_QUEUED = -1;

    private final EventLoop loop;
    private final List<Entry> heap = new ArrayList<>();
    private final Runnable expiryTask = this::expireEntries;
    private Cancellable timer = Cancellable.NONE;
    private boolean isTimerActive;
    private long timerDeadlineNanos;

    public TimeoutQueue(EventLoop loop) {
        this.loop = loop;
    }

    /** Makes {@code entry} expire after {@code timeoutNanos}, instead of at any earlier deadline that it had. */
    public void add(Entry entry, long timeoutNanos) {
        remove(entry);
        long nowNanos = loop.nowNanos();
        // Deadlines are compared by their difference, which must not overflow.
        entry.deadlineNanos = nowNanos + Math.clamp(timeoutNanos, 0, Long.MAX_VALUE / 2);
        heap.add(entry);
        siftUp(entry, heap.size() - 1);
        startTimer(nowNanos);
    }

    /** Does nothing if {@code entry} is not queued. */
    public void remove(Entry entry) {
        int index = entry.heapIndex;
        if (index == NOT_QUEUED) {
            return;
        }
        entry.heapIndex = NOT_QUEUED;
        Entry last = heap.removeLast();
        if (index < heap.size()) {
            siftDown(last, index);
            siftUp(last, last.heapIndex);
        }
    }

    private void startTimer(long nowNanos) {
        long deadlineNanos = heap.getFirst().deadlineNanos;
        if (!isTimerActive || deadlineNanos - timerDeadlineNanos < 0) {
            timer.cancel();
            isTimerActive = true;
            timerDeadlineNanos = deadlineNanos;
            timer = loop.schedule(Math.max(0, deadlineNanos - nowNanos), expiryTask);
        }
    }

    private void expireEntries() {
        long nowNanos = loop.nowNanos();
        // The bound keeps an entry that adds itself again with a timeout of 0 from holding the loop.
        for (int remaining = heap.size();
                remaining > 0 && !heap.isEmpty() && heap.getFirst().deadlineNanos - nowNanos <= 0;
                remaining--) {
            Entry entry = heap.getFirst();
            remove(entry);
            entry.onTimeout();
        }
        isTimerActive = false;
        if (!heap.isEmpty()) {
            startTimer(loop.nowNanos());
        }
    }

    private void siftUp(Entry entry, int startIndex) {
        int index = startIndex;
        while (index > 0 && isEarlier(entry, heap.get((index - 1) / 2))) {
            setEntry(index, heap.get((index - 1) / 2));
            index = (index - 1) / 2;
        }
        setEntry(index, entry);
    }

    private void siftDown(Entry entry, int startIndex) {
        int index = startIndex;
        for (int child = 2 * index + 1; child < heap.size(); child = 2 * index + 1) {
            if (child + 1 < heap.size() && isEarlier(heap.get(child + 1), heap.get(child))) {
                child++;
            }
            if (!isEarlier(heap.get(child), entry)) {
                break;
            }
            setEntry(index, heap.get(child));
            index = child;
        }
        setEntry(index, entry);
    }

    private void setEntry(int index, Entry entry) {
        heap.set(index, entry);
        entry.heapIndex = index;
    }

    private static boolean isEarlier(Entry first, Entry second) {
        return first.deadlineNanos - second.deadlineNanos < 0;
    }
}
