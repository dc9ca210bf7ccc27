package io.lockstep.shard.leader;

import io.lockstep.protocol.cluster.LockId;
import io.lockstep.shard.execution.TableSet;
import io.lockstep.storage.ByteKey;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The locks of one transaction: a set of tables under each of its shard key values. {@link LockTable} changes it. */
final class LockClaim {
    final LockId.Rows ownerId;
    final ByteKey[] keys;

    /** The holders that do not block this claim. */
    List<LockId> sharedLocks = List.of();

    /** The tables that are locked under all keys. */
    TableSet heldTables = TableSet.EMPTY;

    /** Includes {@link #heldTables}, and exceeds it during a wait. */
    TableSet requestedTables = TableSet.EMPTY;

    /** During a wait, the index of the awaited key. Under the keys before it, {@link #requestedTables} are locked. */
    int keyIndex;

    @Nullable
    Runnable onGranted;

    /** Orders the waiters for one key. */
    long arrivalNumber;

    /** The number of ticks for which no claim with the same tables has been ahead of this one. */
    int candidateTickCount;

    LockClaim(LockId.Rows ownerId, List<byte[]> shardKeys) {
        this.ownerId = ownerId;
        keys = new ByteKey[shardKeys.size()];
        Arrays.setAll(keys, index -> new ByteKey(shardKeys.get(index)));
    }

    boolean isWaiting() {
        return !heldTables.equals(requestedTables);
    }

    /** Returns the tables that are locked under {@code key}, which is one of {@link #keys}. */
    TableSet getLockedTables(ByteKey key) {
        return isWaiting() && key.compareTo(keys[keyIndex]) < 0 ? requestedTables : heldTables;
    }
}
