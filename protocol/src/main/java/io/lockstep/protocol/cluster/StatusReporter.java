package io.lockstep.protocol.cluster;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Carries the status of this node's roles to the controller. */
public interface StatusReporter {
    /**
     * Reports a committed position of a shard that this node leads, for the next cut. Call it on the shard's lane
     * after applying entries, and on gaining leadership. It only stores the values; batching and retransmission follow.
     *
     * @param bulkEntryCount how many consecutive entries up to {@code index} have the size of a bulk write
     * @param catalogVersion the latest catalog version in the shard's log that outdates no unresolved prepare entry
     */
    void reportCommit(
            int shardId, long term, long index, long bulkEntryCount, long catalogVersion, PrepareStatus prepares);

    /** Adds a thread-safe source that each heartbeat polls, every few milliseconds during DDL. Thread-safe. */
    void addProgressSource(Supplier<List<ReplicaProgress>> source);

    /** Adds a thread-safe condition without which this node is reported as recovering. Thread-safe. */
    void addCaughtUpCondition(BooleanSupplier condition);

    /** Like {@link #addCaughtUpCondition}, but it counts only after a start, a pause or a partition, until the node is up. */
    void addRecoveryCondition(BooleanSupplier condition);
}
