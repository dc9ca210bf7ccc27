package io.lockstep.projector.stage;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.protocol.stream.StreamMessage;

/**
 * Bounds the socket writes of a node that has many subscribers. Sending costs one write for each, whatever the amount,
 * so such a node lets the frames of several stages and cuts accumulate. See journal/design/projector-scale-out.md.
 */
final class SendPacer {
    private static final int FREE_SUBSCRIBER_COUNT = 4;

    /** About 2,500 socket writes per second. */
    private static final long NANOS_PER_SUBSCRIBER = MICROSECONDS.toNanos(400);

    private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(40);

    /** Lets one cut pass through all its exchanges without delay on a node that is within the budget. */
    private static final long BURST_NANOS = MILLISECONDS.toNanos(40);

    private long budgetAvailableNanos;
    private long batchCompleteNanos;

    SendPacer(long nowNanos) {
        budgetAvailableNanos = nowNanos;
        batchCompleteNanos = nowNanos;
    }

    /** Returns the time until the next send. While {@code isMoreOutputExpected}, bursts are not allowed. */
    long computeDelayNanos(long nowNanos, boolean isMoreOutputExpected) {
        long delayNanos = budgetAvailableNanos - nowNanos;
        return isMoreOutputExpected ? Math.max(delayNanos, batchCompleteNanos - nowNanos) : delayNanos;
    }

    /** Marks the start of work that spans several slices, whose output {@code subscriberCount} endpoints await. */
    void startBatch(long nowNanos, int subscriberCount) {
        batchCompleteNanos = nowNanos + computeCostNanos(subscriberCount);
    }

    void recordSend(long nowNanos, int recipientCount) {
        if (recipientCount <= StreamMessage.MAX_UNPACED_SUBSCRIBERS) {
            return;
        }
        budgetAvailableNanos =
                Math.max(budgetAvailableNanos, nowNanos - BURST_NANOS) + computeCostNanos(recipientCount);
    }

    private static long computeCostNanos(int subscriberCount) {
        return Math.clamp((subscriberCount - FREE_SUBSCRIBER_COUNT) * NANOS_PER_SUBSCRIBER, 0, MAX_INTERVAL_NANOS);
    }
}
