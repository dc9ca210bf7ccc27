package io.lockstep.pgwire;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** When the undispatched input of one connection arrived. A time may be later than the true one, but never earlier. */
public final class ArrivalTimes {
    private static final int MAX_EARLIER_COUNT = 64;

    /** The input before {@code endOffset} had arrived at {@code timeNanos}. */
    public record Arrival(long endOffset, long timeNanos) {}

    private long endOffset;
    private long lastNanos;

    /** Null while the last arrival has all undispatched input, which is the only case without a pipeline. */
    private @Nullable ArrayDeque<Arrival> earlierArrivals;

    long getEndOffset() {
        return endOffset;
    }

    /** Records {@code byteCount} more bytes. The input before {@code dispatchedOffset} needs no time any more. */
    void addArrival(int byteCount, long nowNanos, long dispatchedOffset) {
        if (dispatchedOffset >= endOffset) {
            earlierArrivals = null;
        } else {
            earlierArrivals = earlierArrivals == null ? new ArrayDeque<>() : earlierArrivals;
            removeArrivalsBefore(dispatchedOffset);
            if (earlierArrivals.size() < MAX_EARLIER_COUNT) {
                earlierArrivals.add(new Arrival(endOffset, lastNanos));
            }
        }
        endOffset += byteCount;
        lastNanos = nowNanos;
    }

    /** Returns the first arrival that completes the input before {@code offset}, which must not decrease. */
    Arrival findArrival(long offset) {
        removeArrivalsBefore(offset);
        return earlierArrivals == null || earlierArrivals.isEmpty()
                ? new Arrival(endOffset, lastNanos)
                : earlierArrivals.getFirst();
    }

    private void removeArrivalsBefore(long offset) {
        while (earlierArrivals != null && !earlierArrivals.isEmpty() && earlierArrivals.getFirst().endOffset < offset) {
            earlierArrivals.removeFirst();
        }
    }
}
