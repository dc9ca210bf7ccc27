package io.lockstep.replication.raft;

import io.lockstep.replication.EntryView;
import io.lockstep.replication.LogEntry;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.ReplicatedGroup;
import io.lockstep.replication.raft.RaftMessage.Append;
import io.lockstep.replication.raft.RaftMessage.AppendAccepted;
import io.lockstep.replication.raft.RaftMessage.AppendRejected;
import io.lockstep.runtime.SilenceTimer;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/** Accepts and acknowledges the appends of the current term's leader. */
final class Follower {
    private final ReplicaState state;
    private final RaftLog log;
    private final SilenceTimer silence;
    private int leaderId = ReplicatedGroup.NO_LEADER;
    private long verifiedIndex;
    private long acknowledgedIndex;
    private long refusedIndex;
    private long readRound;
    private long firstReportedCommitIndex = Long.MAX_VALUE;
    private boolean electable;

    Follower(ReplicaState state) {
        this.state = state;
        this.log = state.log;
        this.silence = new SilenceTimer(state.listener.getPeerHealth());
    }

    int leaderId() {
        return leaderId;
    }

    boolean hasResponsiveLeader() {
        return leaderId != ReplicatedGroup.NO_LEADER && !silence.getState().isSilent() && !isLeaderStopped();
    }

    boolean isLeaderStopped() {
        return leaderId != ReplicatedGroup.NO_LEADER
                && state.listener.getPeerHealth().isStopped(leaderId);
    }

    /** Returns whether this replica is the first successor of a leader that has failed. Groups differ in that choice. */
    boolean mustSucceedLeader() {
        if (leaderId == ReplicatedGroup.NO_LEADER
                || !(isLeaderStopped() || silence.getSilentTicks() >= RaftTiming.SUCCESSOR_ELECTION_TICKS)) {
            return false;
        }
        List<Integer> successorIds =
                state.voters().stream().filter(nodeId -> nodeId != leaderId).toList();
        // The ids of one leader's groups often have a common stride.
        return !successorIds.isEmpty()
                && successorIds.get(Math.floorMod(HashCommon.mix(state.groupId), successorIds.size())) == state.nodeId;
    }

    boolean isCaughtUp(long appliedIndex) {
        return appliedIndex >= firstReportedCommitIndex;
    }

    /** Returns false if this tick must not count toward an election, because heartbeats may be behind a large message. */
    boolean tick() {
        if (leaderId == ReplicatedGroup.NO_LEADER) {
            return true;
        }
        if (!silence.tick(leaderId)) {
            // The leader would otherwise step down for lack of responses.
            sendAcknowledgement();
            return false;
        }
        if (silence.getSilentTicks() > RaftTiming.MAX_ELECTION_TICKS) {
            forgetLeader();
        }
        return true;
    }

    void enterTerm(long term) {
        log.saveHardState(new HardState(term, HardState.NO_VOTE));
        forgetLeader();
    }

    void forgetLeader() {
        leaderId = ReplicatedGroup.NO_LEADER;
        readRound = 0;
        forgetVerifiedPrefix();
    }

    /** Must be called when anything but the leader's appends changes the log. */
    void forgetVerifiedPrefix() {
        verifiedIndex = 0;
        acknowledgedIndex = 0;
        refusedIndex = 0;
    }

    void onAppend(int senderId, Append append, boolean isElectable) {
        leaderId = senderId;
        silence.recordMessage();
        electable = isElectable;
        if (firstReportedCommitIndex == Long.MAX_VALUE) {
            firstReportedCommitIndex = append.commitIndex();
        }
        LogPosition previous = append.previous();
        // Everything below the base is committed, so it matches any current leader.
        if (previous.index() >= log.baseIndex() && !log.contains(previous)) {
            rejectAppend(append);
            return;
        }
        List<LogEntry> entries = log.acceptsEntries() ? append.entries() : List.of();
        int mergedCount = state.mergeEntries(entries);
        verifiedIndex = Math.max(verifiedIndex, previous.index() + mergedCount);
        if (mergedCount < entries.size()) {
            refusedIndex = previous.index() + mergedCount + 1;
        }
        state.advanceCommitIndex(Math.min(append.commitIndex(), verifiedIndex));

        // Heartbeats are answered without waiting for the disk, so a slow fsync causes no election.
        boolean respondNow = mergedCount == 0 || append.readRound() > readRound || verifiedIndex <= log.durableIndex();
        readRound = Math.max(readRound, append.readRound());
        if (respondNow) {
            sendAcknowledgement();
        }
    }

    /** A log that is verified up to its end is a prefix of the leader's, so the leader's next entry continues it. */
    boolean tryAppendNext(int senderId, EntryView entry) {
        if (senderId != leaderId
                || entry.term() != state.term()
                || entry.index() != verifiedIndex + 1
                || verifiedIndex != log.lastIndex()
                || !log.acceptsEntries()
                || !state.listener.canAppend(entry)) {
            return false;
        }
        if (electable && !state.listener.canApply()) {
            // Only the response to an append can tell the leader not to transfer its leadership here.
            return false;
        }
        log.append(entry);
        verifiedIndex++;
        return true;
    }

    /** The leader would otherwise notice the gap only with its next heartbeat. */
    void requestRefusedEntries() {
        if (refusedIndex > verifiedIndex) {
            state.send(leaderId, new AppendRejected(state.groupId, state.term(), refusedIndex, verifiedIndex));
        }
        refusedIndex = 0;
    }

    void acknowledgeDurableEntries() {
        if (Math.min(verifiedIndex, log.durableIndex()) > acknowledgedIndex) {
            sendAcknowledgement();
        }
    }

    private void sendAcknowledgement() {
        acknowledgedIndex = Math.min(verifiedIndex, log.durableIndex());
        state.send(
                leaderId,
                new AppendAccepted(
                        state.groupId,
                        state.term(),
                        verifiedIndex,
                        acknowledgedIndex,
                        readRound,
                        electable,
                        state.diskHealth.getCurrentHealth(),
                        state.diskHealth.hasRecentFault()));
    }

    private void rejectAppend(Append append) {
        long rejectedIndex = append.previous().index();
        long hintIndex = rejectedIndex > log.lastIndex()
                ? log.lastIndex()
                : Math.max(state.commitIndex(), log.findTermStart(rejectedIndex) - 1);
        state.send(leaderId, new AppendRejected(state.groupId, state.term(), rejectedIndex, hintIndex));
        if (append.atLogStart()) {
            state.listener.onSnapshotRequired(leaderId);
        }
    }
}
