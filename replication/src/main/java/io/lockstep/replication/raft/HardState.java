package io.lockstep.replication.raft;

/** The current term and the vote cast in it, which must be durable before a message reveals them. */
public record HardState(long term, int votedFor) {
    public static final int NO_VOTE = -1;

    /** An earlier incarnation may have voted in this term, so this one must not. */
    public static final int ABSTAINED = -2;

    public static final HardState INITIAL = new HardState(0, NO_VOTE);
}
