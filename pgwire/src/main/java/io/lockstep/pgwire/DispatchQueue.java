package io.lockstep.pgwire;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The connections of one event loop that have input to dispatch. They take bounded turns, in time slices between which
 * the loop does its other work, so that neither a long pipeline nor many clients delay replication and view
 * maintenance. The wait for a turn also measures overload. journal/design/overload.md has the measurements.
 *
 * <p>Connections with a request or two have a queue and a slice of their own, so they do not wait behind pipelines.
 */
public final class DispatchQueue {
    static final int MAX_MESSAGES_PER_TURN = 256;

    static final long OVERLOAD_DELAY_NANOS = MILLISECONDS.toNanos(50);

    /** At least 5,000 statements. A delay behind fewer comes from a pause, cold code or merely many connections. */
    static final int OVERLOAD_MESSAGE_COUNT = 25_000;

    private static final long MIN_SLICE_NANOS = MICROSECONDS.toNanos(150);
    private static final long MAX_SLICE_NANOS = MILLISECONDS.toNanos(1);

    /** Well below the interval of Raft's heartbeats, which the same loop may send. */
    private static final long MAX_SHORT_TURN_SLICE_NANOS = MILLISECONDS.toNanos(25);

    /** A connection with input. */
    interface Source {
        /** Dispatches up to {@link #MAX_MESSAGES_PER_TURN} messages, and returns their count. */
        int dispatchTurn(boolean isOverloaded);
    }

    /** The reusable queue element of one source. */
    static final class Entry {
        private final Source source;
        private long enqueuedNanos;
        private long earlierMessageCount;

        Entry(Source source) {
            this.source = source;
        }
    }

    private final EventLoop loop;
    private final OverloadPolicy overload;
    private final Queue<Entry> shortTurns = new ArrayDeque<>();
    private final Queue<Entry> longTurns = new ArrayDeque<>();
    private final Runnable sliceTask = this::runSlice;
    private long messageCount;
    private long scheduledNanos;
    private boolean isScheduled;

    public DispatchQueue(EventLoop loop) {
        this.loop = loop;
        this.overload = new OverloadPolicy(loop.nowNanos());
    }

    /** Queues {@code entry}, which must not be queued already. */
    void add(Entry entry, boolean isShort) {
        entry.enqueuedNanos = loop.nowNanos();
        entry.earlierMessageCount = messageCount;
        (isShort ? shortTurns : longTurns).add(entry);
        scheduleSlice(entry.enqueuedNanos);
    }

    private void scheduleSlice(long nowNanos) {
        if (!isScheduled && !(shortTurns.isEmpty() && longTurns.isEmpty())) {
            isScheduled = true;
            scheduledNanos = nowNanos;
            loop.executeAtLowPriority(sliceTask);
        }
    }

    private void runSlice() {
        long nowNanos = loop.nowNanos();
        long otherWorkNanos = nowNanos - scheduledNanos;
        // As long as the work before it, so that a build or a scan does not starve the clients.
        long sliceNanos = Math.clamp(otherWorkNanos, MIN_SLICE_NANOS, MAX_SLICE_NANOS);
        // While many replicas catch up, an iteration takes tens of milliseconds. With a slice of 1 ms, a request would
        // wait for about one iteration per connection.
        long shortTurnSliceNanos = Math.clamp(otherWorkNanos / 2, sliceNanos, MAX_SHORT_TURN_SLICE_NANOS);
        nowNanos = runTurns(/* isShort= */ true, nowNanos, shortTurnSliceNanos);
        nowNanos = runTurns(/* isShort= */ false, nowNanos, sliceNanos);
        isScheduled = false;
        scheduleSlice(nowNanos);
    }

    /** Returns the time at which the last turn ended. */
    private long runTurns(boolean isShort, long startNanos, long sliceNanos) {
        Queue<Entry> entries = isShort ? shortTurns : longTurns;
        long now = startNanos;
        for (int remaining = entries.size(); remaining > 0 && now - startNanos < sliceNanos; remaining--) {
            Entry entry = entries.remove();
            boolean isLate = now - entry.enqueuedNanos > OVERLOAD_DELAY_NANOS
                    && messageCount - entry.earlierMessageCount > OVERLOAD_MESSAGE_COUNT;
            boolean isOverloaded = overload.shouldRefuse(isShort, isLate, now);
            messageCount += entry.source.dispatchTurn(isOverloaded);
            long turnNanos = loop.nowNanos() - now;
            now += turnNanos;
            overload.recordTurn(isShort, isOverloaded, turnNanos);
        }
        return now;
    }
}
