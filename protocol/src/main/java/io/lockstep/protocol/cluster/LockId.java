package io.lockstep.protocol.cluster;

import java.util.UUID;

/** Names something that one session holds and that others can wait for. Deadlock detection only compares these values. */
public sealed interface LockId {
    /** All locks of one transaction on one shard. */
    record Rows(long clientId, long transactionId) implements LockId {}

    record Advisory(String key) implements LockId {}

    /** All {@link io.lockstep.sql.catalog.TableLock}s of one transaction. */
    record Tables(UUID ownerId) implements LockId {}
}
