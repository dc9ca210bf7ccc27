package io.lockstep.projector;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

/** The delays between attempts to recover. They double, and start again after a long time without a failure. */
final class RetryBackoff {
    private static final long MIN_DELAY_NANOS = MILLISECONDS.toNanos(100);
    private static final long MAX_DELAY_NANOS = MINUTES.toNanos(5);

    private long delayNanos;
    private long lastFailureNanos;

    long computeNextDelayNanos(long nowNanos) {
        boolean isRepeated = nowNanos - lastFailureNanos < 2 * MAX_DELAY_NANOS;
        lastFailureNanos = nowNanos;
        delayNanos = Math.clamp(isRepeated ? 2 * delayNanos : 0, MIN_DELAY_NANOS, MAX_DELAY_NANOS);
        return delayNanos;
    }
}
