package io.lockstep.replication.raft;

import io.lockstep.runtime.SilenceTimer;

/** Timeouts in ticks. A stalled event loop produces no ticks, so its own stall causes no timeout. */
public final class RaftTiming {
    /** Also the heartbeat interval. */
    public static final long TICK_NANOS = SilenceTimer.TICK_NANOS;

    /** The silence of a leader after which its first successor campaigns. The other voters wait for a random, longer time. */
    static final int SUCCESSOR_ELECTION_TICKS = 9;

    /** The same for the other voters, once the leader's process is known to have ended. */
    static final int STOPPED_LEADER_TICKS = 2;

    static final int MIN_ELECTION_TICKS = 10;
    static final int MAX_ELECTION_TICKS = 13;

    /** A leader steps down after this long without a response from a quorum. */
    static final int CHECK_QUORUM_TICKS = 12;

    /** A leader steps down after this long without progress of its own fsync. */
    static final int DISK_STALL_TICKS = 50;

    static final int TRANSFER_TICKS = 5;

    /** An older report of a follower's disk may precede the fault of the leader's. */
    static final int MAX_DISK_REPORT_AGE_TICKS = 2;

    /**
     * A leader whose log has been {@link DiskHealth#STALLED} for this long aborts open transactions in order to hand over. Its write
     * has then lasted almost as long as the silence that starts an election, which aborts them too.
     */
    static final int FORCED_HANDOVER_STALL_TICKS = 3;

    /** After this long, the successor's disk need not be fast. */
    static final int LONG_STALL_TICKS = 16;

    /** The interval between the transfers that a leader with a bad disk attempts, each of which pauses its writes. */
    static final int DISK_HANDOVER_RETRY_TICKS = 50;

    /** How long a restarted replica waits for its peers or for a leader before it takes the next step. */
    static final int RECOVERY_RETRY_TICKS = 3;

    private RaftTiming() {}
}
