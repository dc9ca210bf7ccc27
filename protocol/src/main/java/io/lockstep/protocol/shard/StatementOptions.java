package io.lockstep.protocol.shard;

import io.lockstep.protocol.cluster.LockId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The session state that a shard needs.
 *
 * @param transactionTimestamp the value of {@code now()}
 * @param timeZone a {@link java.time.ZoneId}, or null for UTC
 * @param waitTimeoutMillis the limit for checking references on other shards and for a cut to cover them
 * @param lockTimeoutMillis the limit for acquiring the locks, 0 for none, or {@link #NO_LOCK_WAIT}
 * @param sharedLocks row locks that do not block the request, because its own session holds them without having written
 * @param parentParts transactions of the same client whose changes decide which parents exist, because they commit together with the request
 */
public record StatementOptions(
        long transactionTimestamp,
        @Nullable String timeZone,
        int waitTimeoutMillis,
        int lockTimeoutMillis,
        @Nullable List<LockId> sharedLocks,
        List<OpenPart> parentParts) {
    public static final int NO_LOCK_WAIT = -1;

    /**
     * The first {@code statementCount} statements of an open {@link ShardTransaction}.
     *
     * @param mayHaveRemovedParents whether they may have removed committed rows before their own transaction added a foreign key to them
     */
    public record OpenPart(int shardId, long transactionId, int statementCount, boolean mayHaveRemovedParents) {}

    public StatementOptions(
            long transactionTimestamp, @Nullable String timeZone, int waitTimeoutMillis, int lockTimeoutMillis) {
        this(transactionTimestamp, timeZone, waitTimeoutMillis, lockTimeoutMillis, null, List.of());
    }

    /** Returns whether a committed parent row may be absent for this request. */
    public boolean mayHaveRemovedParents() {
        return !parentParts.isEmpty() && parentParts.stream().anyMatch(OpenPart::mayHaveRemovedParents);
    }

    public StatementOptions withSharedLocks(List<LockId> locks) {
        return new StatementOptions(
                transactionTimestamp, timeZone, waitTimeoutMillis, lockTimeoutMillis, locks, parentParts);
    }

    public StatementOptions withParentParts(List<OpenPart> parts) {
        return new StatementOptions(
                transactionTimestamp, timeZone, waitTimeoutMillis, lockTimeoutMillis, sharedLocks, parts);
    }

    public StatementOptions withLockTimeout(int timeoutMillis) {
        return new StatementOptions(
                transactionTimestamp, timeZone, waitTimeoutMillis, timeoutMillis, sharedLocks, parentParts);
    }

    /** Returns the options of a request that has already waited {@code elapsedMillis} for its locks. */
    StatementOptions subtractLockWait(long elapsedMillis) {
        return lockTimeoutMillis == 0 ? this : withLockTimeout((int) Math.max(1, lockTimeoutMillis - elapsedMillis));
    }
}
