package io.lockstep.replication;

import io.lockstep.runtime.memory.LargeArrays;
import java.util.List;
import java.util.function.Consumer;

/** This node's replica of one Raft group. Call it on its host's lane; calls from state machine callbacks are allowed. */
public interface ReplicatedGroup {
    int NO_LEADER = -1;

    /** By how much a read of several entries may exceed its limit. */
    int MAX_READ_EXCESS_BYTES = 64 << 10;

    /** Returns true from {@link StateMachine#onLeadershipGained} until {@link StateMachine#onLeadershipLost}. */
    boolean isLeader();

    /** Returns the node that is believed to lead, or {@link #NO_LEADER}. */
    int leaderId();

    long term();

    /** Returns the last entry passed to the state machine. It is committed. */
    LogPosition appliedPosition();

    /** Returns the last entry of the log, which may be uncommitted. */
    LogPosition lastPosition();

    /**
     * Appends a non-empty command without waiting for earlier ones. Requires {@link #isLeader}. All proposals of one
     * loop iteration share one fsync and one message per peer. Nothing is applied within the call.
     *
     * @param length below {@link LargeArrays#MIN_BYTES} the range is copied; otherwise it must be all of {@code array},
     *     which must never change
     * @return the index of the entry, whose term is {@link #term}
     */
    long propose(byte[] array, int offset, int length);

    default LogPosition propose(byte[] payload) {
        return new LogPosition(term(), propose(payload, 0, payload.length));
    }

    /**
     * Confirms leadership with a quorum (ReadIndex); the calls of one loop iteration share one round trip. On a replica
     * that does not lead, it fails within the call.
     */
    default void readIndex(ReadIndexCallback callback) {
        readIndex(NO_LEADER, 0, callback);
    }

    /**
     * Like {@link #readIndex(ReadIndexCallback)}, but needs no round trip if the reader's own replica completes the quorum.
     *
     * @param readerTerm {@link ReplicationHost#getVoterTerm} of {@code readerNodeId}, from after the read began
     */
    void readIndex(int readerNodeId, long readerTerm, ReadIndexCallback callback);

    /**
     * Tells this replica that {@code position} is committed, as a cut proves. Works without a leader and during
     * recovery. If the replica holds that entry, it applies the log up to it and {@link #readEntries} may read it.
     *
     * @return whether the log holds, or has already discarded, that entry
     */
    boolean markCommitted(LogPosition position);

    /** Returns the highest index known to be committed and held by this replica. */
    long commitIndex();

    /** Returns the lowest index that {@link #readEntries} can return. */
    long firstRetainedIndex();

    /** Returns an upper bound of the payload size at {@code index}, or 0 if the log does not have that entry. */
    int getEntryBytes(long index);

    /**
     * Reads a prefix of the committed entries {@code [fromIndex, toIndex]}: at least one, then up to about {@code
     * maxBytes}. The callback runs within the call for entries in memory, and later for those on disk. It receives an
     * empty list if {@code fromIndex} is below {@link #firstRetainedIndex} or above {@link #commitIndex}.
     */
    void readEntries(long fromIndex, long toIndex, int maxBytes, Consumer<List<LogEntry>> callback);

    /**
     * Points {@code target} at the entry {@code index} if that is committed and in memory. Its bytes are valid until
     * the current task of the event loop ends.
     */
    boolean tryViewEntry(long index, EntryView target);

    /**
     * Reports that the state up to {@code index} survives a crash. Later entries are never discarded, so report it
     * every few seconds, also for a group that has applied only no-ops.
     */
    void setDurableAppliedIndex(long index);

    /** Keeps the entries from {@code index} on, until the shared log exceeds its size limit. Initially none is kept. */
    void setRetentionIndex(long index);

    /** Returns the latest membership known to be committed. */
    Membership membership();

    /** Replaces the {@code knownVoters} of {@link ReplicationHost#addGroup}, which a joining replica waits for. */
    void setKnownVoters(List<Integer> voters);

    /**
     * Moves the membership toward {@code voters}, one node at a time: add as learner, catch up, promote, remove. A
     * leader outside the target transfers its leadership. Ignored unless this replica leads, and forgotten when it
     * stops leading, so repeat the call until {@link #membership} is stable with these voters.
     */
    void setTargetVoters(List<Integer> voters);

    /**
     * Hands leadership to the voter {@code nodeId}, after {@link StateMachine#prepareLeadershipTransfer}. Returns false
     * unless this replica leads, no transfer is running, the state machine allows one, and that voter is responsive, has
     * caught up, and has no slow or full disk that is worse than this replica's.
     */
    boolean transferLeadership(int nodeId);

    /** Like {@link #transferLeadership}, but the state machine cannot postpone it. */
    boolean forceLeadershipTransfer(int nodeId);

    /** Asks the leader to repeat the entries that {@link StateMachine#canAppend} has refused, if there are any. */
    void requestRefusedEntries();

    /** Returns whether this replica leads, and no majority of the voters has free disk space beyond the reserve. */
    boolean isQuorumDiskFull();

    /** Returns whether the restart rule is satisfied and the replica has applied what a leader reported committed. */
    boolean isCaughtUp();

    /** Receives the outcome of {@link #readIndex}. */
    interface ReadIndexCallback {
        /** The state machine, now at {@code appliedPosition}, includes every entry committed before the request. */
        void onConfirmed(LogPosition appliedPosition);

        void onNotLeader();
    }
}
