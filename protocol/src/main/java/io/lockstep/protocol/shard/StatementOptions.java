package io.lockstep.protocol.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.jspecify.annotations.Nullable;

/**
 * The session state that a shard needs.
 *
 * @param transactionTimestamp the value of {@code now()}
 * @param timeZone a {@link java.time.ZoneId}, or null for UTC
 * @param waitTimeoutMillis the limit for checking references on other shards and for a cut to cover them
 * @param lockTimeoutMillis the limit for acquiring the lock; 0 selects {@link #DEFAULT_LOCK_TIMEOUT_MILLIS}
 */
public record StatementOptions(
        long transactionTimestamp, @Nullable String timeZone, int waitTimeoutMillis, int lockTimeoutMillis) {
    public static final int DEFAULT_LOCK_TIMEOUT_MILLIS = 20_000;

    public long lockTimeoutNanos() {
        return MILLISECONDS.toNanos(lockTimeoutMillis > 0 ? lockTimeoutMillis : DEFAULT_LOCK_TIMEOUT_MILLIS);
    }
}
