package io.lockstep.controller.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;

/**
 * Keeps a node recovering after a start, a pause or a partition until its shards, projectors and views have reached the latest cut,
 * so that it receives no leaderships and no clients while it works off a backlog. Later lag does not count, because an
 * overloaded cluster would then have no ready node.
 */
final class CatchUpTracker {
    private static final long MAX_LAG_MICROS = MILLISECONDS.toMicros(250);
    private static final long PAUSE_NANOS = SECONDS.toNanos(3);

    /** After an interruption, the feed itself needs this long to deliver the latest cut. */
    private static final long FEED_DELAY_NANOS = SECONDS.toNanos(1);

    /** A view may lag on every node, for a reason that this one cannot remove. */
    private static final long TIMEOUT_NANOS = SECONDS.toNanos(30);

    private volatile boolean isCaughtUp;
    private volatile long lastUpdateNanos;
    private long feedCurrentNanos;
    private long deadlineNanos;

    /** The shard replicas have missed the entries up to this cut during an interruption. */
    private long missedCutNumber;

    CatchUpTracker(long nowNanos) {
        lastUpdateNanos = nowNanos;
        feedCurrentNanos = nowNanos;
        deadlineNanos = nowNanos + TIMEOUT_NANOS;
    }

    /** Also detects a pause that {@link #update} has not seen yet. Thread-safe. */
    boolean isCaughtUp(long nowNanos) {
        return nowNanos - lastUpdateNanos <= PAUSE_NANOS && isCaughtUp;
    }

    /** Runs before each heartbeat. {@code hasRecovered} tells whether every replica has loaded or copied its state, and every shard replica has applied the cut {@code shardCutNumber}. */
    void update(
            long nowNanos,
            boolean isConnected,
            boolean hasRecovered,
            long latestCutNumber,
            long shardCutNumber,
            LongSupplier lagMicros) {
        if (!isConnected || nowNanos - lastUpdateNanos > PAUSE_NANOS) {
            isCaughtUp = false;
            feedCurrentNanos = nowNanos + FEED_DELAY_NANOS;
            deadlineNanos = nowNanos + TIMEOUT_NANOS;
        } else if (!hasRecovered) {
            deadlineNanos = nowNanos + TIMEOUT_NANOS;
        } else if (!isCaughtUp && nowNanos - feedCurrentNanos >= 0) {
            isCaughtUp = nowNanos - deadlineNanos >= 0
                    || (shardCutNumber >= missedCutNumber && lagMicros.getAsLong() <= MAX_LAG_MICROS);
        }
        if (nowNanos - feedCurrentNanos < 0) {
            missedCutNumber = latestCutNumber;
        }
        lastUpdateNanos = nowNanos;
    }
}
