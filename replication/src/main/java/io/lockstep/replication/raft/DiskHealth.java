package io.lockstep.replication.raft;

/** How well a replica's storage can serve a leader, from best to worst. See journal/bugs/disks-and-network/degraded-disk-leader.md. */
public enum DiskHealth {
    FAST,
    /** The gap between the thresholds keeps replicas with similar disks from exchanging the leadership. */
    MODERATE,
    SLOW,

    /** Has not finished a write that began several ticks ago. */
    STALLED,

    /** Has no more than the reserved space, or cannot be written. */
    FULL;

    boolean isWorseThan(DiskHealth other) {
        return compareTo(other) > 0;
    }

    DiskHealth includeRecentFault(boolean hasRecentFault) {
        return hasRecentFault && !isWorseThan(SLOW) ? SLOW : this;
    }
}
