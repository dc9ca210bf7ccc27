package io.lockstep.replication.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Timeouts in ticks. A stalled event loop produces no ticks, so its own stall causes no timeout. */
public final class RaftTiming {
    /** Also the heartbeat interval. */
    public static final long TICK_NANOS = MILLISECONDS.toNanos(100);

    /** A peer that has been silent for less than this counts as responsive. */
    static final int RESPONSIVE_TICKS = 7;

    static final int MIN_ELECTION_TICKS = 9;
    static final int MAX_ELECTION_TICKS = 13;

    /** A leader steps down after this long without a response from a quorum. */
    static final int CHECK_QUORUM_TICKS = 12;

    /** A leader steps down after this long without progress of its own fsync. */
    static final int DISK_STALL_TICKS = 50;

    /** How much of a peer's silence a slow message from its node can excuse. That message may be another group's. */
    static final int MAX_GRACE_TICKS = 300;

    static final int TRANSFER_TICKS = 5;

    /** The interval between the transfers that a leader with a bad disk attempts, each of which pauses its writes. */
    static final int DISK_HANDOVER_RETRY_TICKS = 50;

    /** How long a restarted replica waits for its peers or for a leader before it takes the next step. */
    static final int RECOVERY_RETRY_TICKS = 3;

    private RaftTiming() {}
}
