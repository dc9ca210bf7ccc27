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
 * @param ownerId the same for all shard transactions of one SQL transaction, which no {@link Fence} of its own blocks; or 0
 * @param deferredKeys the foreign keys that writes do not check, because a {@link ConstraintPlan.CheckReferences} follows
 */
public record StatementOptions(
        long transactionTimestamp,
        @Nullable String timeZone,
        int waitTimeoutMillis,
        int lockTimeoutMillis,
        @Nullable List<LockId> sharedLocks,

        List<OpenPart> parentParts,
        long ownerId,
        List<DeferredKey> deferredKeys) {
    public static final int NO_LOCK_WAIT = -1;

    /** The foreign key {@code name} of the table {@code tableId}. */
    public record DeferredKey(int tableId, String name) {}

    /**
     * The first {@code statementCount} statements of an open {@link ShardTransaction}.
     *
     * @param mayHaveRemovedParents whether they may have removed committed rows that a foreign key references
     */
    public record OpenPart(int shardId, long transactionId, int statementCount, boolean mayHaveRemovedParents) {}

    public StatementOptions(
            long transactionTimestamp, @Nullable String timeZone, int waitTimeoutMillis, int lockTimeoutMillis) {
        this(transactionTimestamp, timeZone, waitTimeoutMillis, lockTimeoutMillis, null, List.of(), 0, List.of());
    }

    /** Returns whether a committed parent row may be absent for this request. */
    public boolean mayHaveRemovedParents() {
        return !parentParts.isEmpty() && parentParts.stream().anyMatch(OpenPart::mayHaveRemovedParents);
    }

    public StatementOptions withSharedLocks(List<LockId> locks) {
        return new StatementOptions(
                transactionTimestamp,
                timeZone,
                waitTimeoutMillis,
                lockTimeoutMillis,
                locks,
                parentParts,
                ownerId,
                deferredKeys);
    }

    public StatementOptions withParentParts(List<OpenPart> parts) {
        return new StatementOptions(
                transactionTimestamp,
                timeZone,
                waitTimeoutMillis,
                lockTimeoutMillis,
                sharedLocks,
                parts,
                ownerId,
                deferredKeys);
    }

    public StatementOptions withLockTimeout(int timeoutMillis) {
        return new StatementOptions(
                transactionTimestamp,
                timeZone,
                waitTimeoutMillis,
                timeoutMillis,
                sharedLocks,
                parentParts,
                ownerId,
                deferredKeys);
    }

    /** Returns the options of a request that has already waited {@code elapsedMillis} for its locks. */
    StatementOptions subtractLockWait(long elapsedMillis) {
        return lockTimeoutMillis == 0 ? this : withLockTimeout((int) Math.max(1, lockTimeoutMillis - elapsedMillis));
    }
}
