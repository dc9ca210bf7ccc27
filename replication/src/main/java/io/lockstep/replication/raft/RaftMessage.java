package io.lockstep.replication.raft;

import io.lockstep.replication.LogEntry;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.Membership;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message between two replicas of one group. */
public sealed interface RaftMessage {
    int groupId();

    /** A message of standard Raft, whose term the receiver compares with its own. */
    sealed interface TermMessage extends RaftMessage {
        long term();
    }

    /**
     * Replicates entries; without entries it is a heartbeat.
     *
     * @param atLogStart whether the sender retains nothing before {@code previous}, so a mismatch needs a snapshot
     * @param readRound the latest ReadIndex round, which the response echoes
     */
    record Append(
            int groupId,
            long term,
            LogPosition previous,
            boolean atLogStart,
            List<LogEntry> entries,
            long commitIndex,
            long readRound)
            implements TermMessage {}

    /**
     * Acknowledges appends.
     *
     * @param verifiedIndex the end of the prefix that is known to match the leader's log
     * @param durableIndex how much of that prefix is fsynced
     * @param electable whether the follower has recovered, has a usable state machine, and is not about to stop
     * @param hasRecentDiskFault whether the disk was worse than {@link DiskHealth#MODERATE} so recently that the fault may recur
     */
    record AppendAccepted(
            int groupId,
            long term,
            long verifiedIndex,
            long durableIndex,
            long readRound,
            boolean electable,
            DiskHealth diskHealth,
            boolean hasRecentDiskFault)
            implements TermMessage {}

    /** Reports a mismatch at {@code rejectedIndex}; the logs may match at {@code hintIndex}. */
    record AppendRejected(int groupId, long term, long rejectedIndex, long hintIndex) implements TermMessage {}

    /** Why a replica requests votes. A pre-vote names the term that the candidate would enter. */
    enum ElectionKind {
        PRE_VOTE,
        TIMEOUT,
        TRANSFER
    }

    record VoteRequest(int groupId, long term, ElectionKind kind, long incarnation, LogPosition lastPosition)
            implements TermMessage {}

    record VoteResponse(int groupId, long term, ElectionKind kind, long candidateIncarnation, boolean granted)
            implements TermMessage {}

    /** Tells the target of a leadership transfer to campaign at once. */
    record TimeoutNow(int groupId, long term) implements TermMessage {}

    /**
     * The query of the restart rule. The incarnation and the pass together are its nonce.
     *
     * @param createsGroup whether every member reported an empty log in the previous pass
     */
    record RecoveryQuery(int groupId, long incarnation, long pass, boolean barrierRequested, boolean createsGroup)
            implements RaftMessage {}

    /**
     * Answers {@code query}.
     *
     * @param lastPosition includes entries that are not fsynced yet
     * @param membership the last one in the sender's log, or null if that is empty
     * @param knownVoters who the sender's node believes the voters are; empty once the sender has recovered
     * @param logMissing whether the log is empty without {@link RecoveryRecord#expectsEmptyLog}
     * @param barrier a no-op that the sender, as leader, appended after this incarnation's query and has committed
     */
    record RecoveryReply(
            int groupId,
            RecoveryQuery query,
            long incarnation,
            long term,
            LogPosition lastPosition,
            @Nullable Membership membership,
            List<Integer> knownVoters,
            boolean logDamaged,
            boolean logMissing,
            @Nullable LogPosition barrier)
            implements RaftMessage {}

    /** Asks any replica for its entries after {@code previousIndex}, to reach the floor while no leader exists. */
    record CopyRequest(int groupId, long previousIndex) implements RaftMessage {}

    record CopyResponse(
            int groupId, LogPosition previous, boolean atLogStart, List<LogEntry> entries, LogPosition lastPosition)
            implements RaftMessage {}

    /**
     * Asks for one chunk of a snapshot that includes {@code minimumPosition}, which is committed.
     *
     * @param attempt starts at 1, and the chunk is sent once for each value. A release that sends 0 cannot decode
     *     {@link SnapshotStatus}, and gets the chunk for each request.
     */
    record SnapshotRequest(int groupId, long transferId, long chunkIndex, LogPosition minimumPosition, int attempt)
            implements RaftMessage {}

    /** Why a {@link SnapshotRequest} is not answered with its chunk. */
    enum ChunkState {
        READING,
        /** The chunk precedes this message on the connection, so a receiver that lacks it has lost it. */
        SENT,
        UNKNOWN_TRANSFER
    }

    record SnapshotStatus(int groupId, SnapshotRequest request, ChunkState chunkState) implements RaftMessage {}

    /** {@code snapshotId} names the pinned state, because a delayed first request can pin a second one in a transfer. */
    record SnapshotChunk(
            int groupId,
            long transferId,
            long snapshotId,
            long chunkIndex,
            LogPosition position,
            Membership membership,
            byte[] bytes,
            boolean last)
            implements RaftMessage {}
}
