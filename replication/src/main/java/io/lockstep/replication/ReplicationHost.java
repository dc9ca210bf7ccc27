package io.lockstep.replication;

import io.lockstep.runtime.PacingPolicy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replicas on one lane of a node, which share a write-ahead log. Call it on that lane, except where noted. */
public interface ReplicationHost {
    /** Thread-safe. */
    int lane();

    /**
     * Starts this node's replica of a group, from its stored log if there is one. No callback runs within the call.
     *
     * @param knownVoters a voter set that the group has or once had, never the target of a membership change: if all
     *     these nodes have empty logs, they create the group. It excludes this node when this node is joining.
     * @param appliedPosition the last entry that the durable state of {@code stateMachine} includes
     */
    default ReplicatedGroup addGroup(
            int groupId, List<Integer> knownVoters, LogPosition appliedPosition, StateMachine stateMachine) {
        return addGroup(groupId, knownVoters, List.of(), appliedPosition, stateMachine);
    }

    /**
     * Starts a replica whose forced recovery also needs the replies of {@code requiredNodeIds}. That has no quorum
     * that intersects later memberships, so it must ask every survivor that may have become a voter. The same holds
     * for a replica whose log names no other member.
     */
    ReplicatedGroup addGroup(
            int groupId,
            List<Integer> knownVoters,
            List<Integer> requiredNodeIds,
            LogPosition appliedPosition,
            StateMachine stateMachine);

    /**
     * Stops a replica, if it was added, and deletes its log. Call it only after a committed, {@linkplain
     * Membership#isStable stable} membership excludes this node. The caller deletes the state, including the chunks of
     * an unfinished snapshot, which is not {@linkplain SnapshotWriter#abort aborted}.
     */
    void removeGroup(int groupId);

    /** Returns the replica of {@code groupId}, or null if it is not added. */
    @Nullable
    ReplicatedGroup findGroup(int groupId);

    /**
     * Returns the term of this node's replica of {@code groupId}, or 0 unless it has satisfied the restart rule. The
     * replica has sent nothing in a later term. The value is bound to this process, so only {@link
     * ReplicatedGroup#readIndex} can interpret it. Thread-safe.
     */
    long getVoterTerm(int groupId);

    /** Returns the groups that have a log here. Add or remove each one, or its log is retained forever. */
    List<Integer> listStoredGroupIds();

    /** Describes the logs here that are not empty, whether or not their groups are added. */
    List<StoredLog> listStoredLogs();

    /** Returns the restarting peers that, since the last call, have queried {@code groupId} while it was not added here. */
    List<Integer> pollUnansweredQueries(int groupId);

    /** Returns false while the disk lags or has no space even for deletions. Refuse client writes then; {@code propose} never does. */
    boolean hasWriteCapacity();

    /** Returns whether only the reserved disk space is free. Refuse the client writes that add data then. */
    boolean isDiskAlmostFull();

    /** Returns whether the log is stalled, or has been slow for seconds. Thread-safe. */
    boolean isDiskImpaired();

    /** Sets the policy that spaces the rounds. The initial one is that of a single node. */
    void setPacingPolicy(PacingPolicy policy);

    /** Runs {@code task} at the start of the round nearest to {@code delayNanos}, so that its proposals do not wait. */
    void scheduleBeforeRound(long delayNanos, Runnable task);

    /**
     * Signals that every replica that an earlier process may have had has caught up. A replica that joins its group from
     * now on cannot have lost acknowledged entries, so {@link #isCaughtUp} ignores it until it first catches up.
     * Thread-safe.
     */
    void finishRecovery();

    /** Starts to hand over every leadership and declines transfers, because the process will stop. Thread-safe. */
    void resign();

    /** Returns whether, since {@link #resign}, no group is led here that another voter could take over. Thread-safe. */
    boolean hasResigned();

    /** Returns whether every added group {@linkplain ReplicatedGroup#isCaughtUp has caught up}. Thread-safe. */
    boolean isCaughtUp();
}
