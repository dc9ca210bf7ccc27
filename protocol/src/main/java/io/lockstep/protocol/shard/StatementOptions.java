package io.lockstep.protocol.shard;

import org.jspecify.annotations.Nullable;

/**
 * The session state that a shard needs.
 *
 * @param transactionTimestamp the value of {@code now()}
 * @param timeZone a {@link java.time.ZoneId}, or null for UTC
 * @param waitTimeoutMillis the limit for checking references on other shards and for a cut to cover them
 * @param lockTimeoutMillis the limit for acquiring the locks, or 0 for none
 */
public record StatementOptions(
        long transactionTimestamp, @Nullable String timeZone, int waitTimeoutMillis, int lockTimeoutMillis) {
    /** Returns the options of a request that has already waited {@code elapsedMillis} for its locks. */
    StatementOptions subtractLockWait(long elapsedMillis) {
        return lockTimeoutMillis == 0
                ? this
                : new StatementOptions(transactionTimestamp, timeZone, waitTimeoutMillis, (int)
                        Math.max(1, lockTimeoutMillis - elapsedMillis));
    }
}
