package io.lockstep.pgwire;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The connections of one event loop that have input to dispatch. They take bounded turns, in time slices between which
 * the loop does its other work, so that neither a long pipeline nor many clients delay replication and view
 * maintenance. The wait for a turn also measures overload. journal/overload.md has the measurements.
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

    /** A connection with input. */
    interface Source {
        /** Dispatches up to {@link #MAX_MESSAGES_PER_TURN} messages, and returns their count. */
        int dispatchTurn(boolean isOverloaded);
    }

    private record Entry(Source source, long enqueuedNanos, long earlierMessageCount) {}

    private final EventLoop loop;
    private final Queue<Entry> shortTurns = new ArrayDeque<>();
    private final Queue<Entry> longTurns = new ArrayDeque<>();
    private long messageCount;
    private long scheduledNanos;
    private boolean isScheduled;

    public DispatchQueue(EventLoop loop) {
        this.loop = loop;
    }

    void add(Source source, boolean isShort) {
        (isShort ? shortTurns : longTurns).add(new Entry(source, loop.nowNanos(), messageCount));
        scheduleSlice();
    }

    private void scheduleSlice() {
        if (!isScheduled && !(shortTurns.isEmpty() && longTurns.isEmpty())) {
            isScheduled = true;
            scheduledNanos = loop.nowNanos();
            loop.executeAtLowPriority(this::runSlice);
        }
    }

    private void runSlice() {
        // As long as the work before it, so that a build or a scan does not starve the clients.
        long sliceNanos = Math.clamp(loop.nowNanos() - scheduledNanos, MIN_SLICE_NANOS, MAX_SLICE_NANOS);
        runTurns(shortTurns, sliceNanos);
        runTurns(longTurns, sliceNanos);
        isScheduled = false;
        scheduleSlice();
    }

    private void runTurns(Queue<Entry> entries, long sliceNanos) {
        long startNanos = loop.nowNanos();
        long now = startNanos;
        for (int remaining = entries.size(); remaining > 0 && now - startNanos < sliceNanos; remaining--) {
            Entry entry = entries.remove();
            messageCount += entry.source.dispatchTurn(now - entry.enqueuedNanos > OVERLOAD_DELAY_NANOS
                    && messageCount - entry.earlierMessageCount > OVERLOAD_MESSAGE_COUNT);
            now = loop.nowNanos();
        }
    }
}
