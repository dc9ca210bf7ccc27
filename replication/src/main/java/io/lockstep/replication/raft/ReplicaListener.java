package io.lockstep.replication.raft;

import io.lockstep.replication.EntryView;
import io.lockstep.runtime.PeerHealth;

/** What a {@link RaftReplica} needs from the node that hosts it. */
public interface ReplicaListener {
    void send(int nodeId, RaftMessage message);

    PeerHealth getPeerHealth();

    /** Returns the current channel to the replica on {@code nodeId}. */
    EntryChannel getEntryChannel(int nodeId);

    /** Signals that, after a response through an {@link EntryChannel}, the leader may have to commit or to send. */
    void onFollowerResponded();

    /** Signals that this replica may no longer accept proposals. */
    void onLeadershipEnded();

    /** Signals that this leader is leaving or its log has stalled, and that the voter {@code nodeId} can take over. Repeats every tick. */
    void onSuccessorChosen(int nodeId);

    /** Signals that the voter {@code nodeId} must take over from this leader, even if that aborts work. */
    void onHandoverRequired(int nodeId);

    /** Signals that {@code nodeId} has discarded entries that this replica lacks. */
    void onSnapshotRequired(int nodeId);

    /** Returns whether the state machine is at a position in the log, so that it can apply the rest. */
    boolean isStateUsable();

    /** Returns whether the group may start with empty logs on all replicas. */
    boolean mayCreateGroup();

    /** Returns whether empty logs on all replicas are a loss. */
    boolean isGroupKnownToExist();

    /** Returns whether the state machine accepts entries at present. */
    boolean canApply();

    /** Returns whether the state machine admits a peer's {@code entry} to the log at present. */
    boolean canAppend(EntryView entry);

    /** Returns whether the state machine is so far behind the log that, as a new leader, it could not serve at once. */
    boolean hasApplyBacklog();
}
