package io.lockstep.audit;

import io.lockstep.protocol.audit.AuditPlacement;
import io.lockstep.runtime.Address;

/** How fast an audit runs and how much it finds out. */
enum AuditMode {
    /**
     * Uses a few percent of a core. It takes long, so it releases the view replicas' old versions as soon as it has their
     * digests, and cannot name the differing rows.
     */
    BACKGROUND,
    /** Runs as fast as the load of each node allows, and names the differing rows. */
    DETAILED;

    boolean isBackground() {
        return this == BACKGROUND;
    }

    /** Returns the buckets of all partitions together. More buckets only locate a difference more precisely. */
    int getMaxBucketCount() {
        return isBackground() ? 1 << 10 : 1 << 16;
    }

    /** Returns a worker on {@code nodeId}. All background jobs use the same one, and so share its CPU budget. */
    Address getWorker(int nodeId, long ordinal) {
        return AuditPlacement.getWorker(nodeId, isBackground() ? 0 : ordinal);
    }
}
