package io.lockstep.replication.raft;

import io.lockstep.replication.LogEntry;
import io.lockstep.replication.raft.RaftMessage.CopyRequest;
import io.lockstep.replication.raft.RaftMessage.CopyResponse;

/**
 * Copies a peer's log while a replica is below its floor and has no leader. Replicas below their floor do not vote, so
 * without it a power loss that leaves unequal logs would prevent every election.
 *
 * <p>Each chunk comes from a log with a higher position than the local one. That log holds every local entry that has
 * committed or still can, so a conflict removes only entries that never will, and an interrupted copy is safe.
 */
final class LogCopier {
    /** On a slow link, each repeated request puts another copy of the entries in the queue that delays the first. */
    private static final int MAX_RETRY_TICKS = 48;

    private final ReplicaState state;
    private final RaftLog log;
    private final Follower follower;
    private final RestartRecovery recovery;
    private long copiedIndex;
    private int ticksWithoutProgress;
    private int retryTicks = RaftTiming.RECOVERY_RETRY_TICKS;

    LogCopier(ReplicaState state, Follower follower, RestartRecovery recovery) {
        this.state = state;
        this.log = state.log;
        this.follower = follower;
        this.recovery = recovery;
    }

    void tick() {
        if (!recovery.lacksEntries()) {
            retryTicks = RaftTiming.RECOVERY_RETRY_TICKS;
        } else if (isCopyNeeded() && ++ticksWithoutProgress >= retryTicks) {
            retryTicks = Math.min(2 * retryTicks, MAX_RETRY_TICKS);
            requestChunk();
        }
    }

    void onRequest(int senderId, CopyRequest request) {
        long previousIndex = Math.clamp(request.previousIndex(), log.baseIndex(), log.lastIndex());
        // A requester that is behind the base most likely needs a snapshot. If it holds the base, it asks again from
        // there.
        long toIndex = request.previousIndex() < log.baseIndex() ? previousIndex : log.lastIndex();
        log.read(previousIndex + 1, toIndex, FollowerProgress.MAX_APPEND_BYTES, entries -> {
            if (previousIndex >= log.baseIndex() && previousIndex <= log.lastIndex()) {
                boolean atLogStart = previousIndex == log.baseIndex();
                state.listener.send(
                        senderId,
                        new CopyResponse(
                                state.groupId,
                                log.getPosition(previousIndex),
                                atLogStart,
                                entries,
                                log.lastPosition()));
            }
        });
    }

    void onResponse(int senderId, CopyResponse response) {
        if (response.entries().isEmpty()) {
            retryTicks = RaftTiming.RECOVERY_RETRY_TICKS;
        }
        if (!isCopyNeeded() || log.lastPosition().isAtLeast(response.lastPosition()) || !log.acceptsEntries()) {
            return;
        }
        if (!log.contains(response.previous())) {
            copiedIndex = 0;
            if (response.atLogStart() && response.previous().index() > state.commitIndex()) {
                state.listener.onSnapshotRequired(senderId);
            }
        } else if (response.entries().stream().noneMatch(this::conflictsWithCommittedEntry)) {
            installChunk(response);
        }
    }

    private void installChunk(CopyResponse response) {
        if (response.lastPosition().term() > state.term()) {
            follower.enterTerm(response.lastPosition().term());
        }
        follower.forgetVerifiedPrefix();
        long endIndex = response.previous().index() + state.mergeEntries(response.entries());
        if (endIndex > copiedIndex) {
            copiedIndex = endIndex;
            if (isCopyNeeded()) {
                requestChunk();
            }
        }
    }

    /** A deposed leader's log can have a higher position and still lack an entry that a later leader committed. */
    private boolean conflictsWithCommittedEntry(LogEntry entry) {
        return entry.index() <= state.commitIndex() && !log.contains(entry.position());
    }

    private boolean isCopyNeeded() {
        return recovery.lacksEntries() && !follower.hasResponsiveLeader();
    }

    private void requestChunk() {
        ticksWithoutProgress = 0;
        copiedIndex = Math.clamp(copiedIndex, state.commitIndex(), log.lastIndex());
        state.send(recovery.floorSourceId(), new CopyRequest(state.groupId, copiedIndex));
    }
}
