package io.lockstep.replication.raft;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.replication.EntryView;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.Membership;
import io.lockstep.replication.raft.RaftMessage.Append;
import io.lockstep.replication.raft.RaftMessage.AppendAccepted;
import io.lockstep.replication.raft.RaftMessage.AppendRejected;
import io.lockstep.replication.raft.RaftMessage.CopyRequest;
import io.lockstep.replication.raft.RaftMessage.CopyResponse;
import io.lockstep.replication.raft.RaftMessage.ElectionKind;
import io.lockstep.replication.raft.RaftMessage.RecoveryQuery;
import io.lockstep.replication.raft.RaftMessage.RecoveryReply;
import io.lockstep.replication.raft.RaftMessage.SnapshotChunk;
import io.lockstep.replication.raft.RaftMessage.SnapshotRequest;
import io.lockstep.replication.raft.RaftMessage.SnapshotStatus;
import io.lockstep.replication.raft.RaftMessage.TermMessage;
import io.lockstep.replication.raft.RaftMessage.TimeoutNow;
import io.lockstep.replication.raft.RaftMessage.VoteRequest;
import io.lockstep.replication.raft.RaftMessage.VoteResponse;
import io.lockstep.runtime.PeerHealth;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of a Raft group: routes messages and ticks to its current role, and changes roles.
 *
 * <pre>
 * querying --peers replied--> below floor --log durable up to the floor--> follower     (RestartRecovery)
 * follower --leader fails--> pre-candidate --quorum--> candidate --quorum--> leader     (Election)
 * any role --higher term--> follower;  leader --no quorum, or stalled disk--> follower
 * </pre>
 */
public final class RaftReplica {
    private static final Logger LOG = LoggerFactory.getLogger(RaftReplica.class);

    private final ReplicaState state;
    private final RaftLog log;
    private final Follower follower;
    private final RestartRecovery recovery;
    private final LogCopier copier;
    private @Nullable Election election;
    private @Nullable Leader leader;
    private int ticksUntilElection;

    public RaftReplica(ReplicaState state) {
        this.state = state;
        this.log = state.log;
        this.follower = new Follower(state);
        this.recovery = new RestartRecovery(state);
        this.copier = new LogCopier(state, follower, recovery);
        // Voters take turns by group id, which spreads the leaders of a starting cluster.
        List<Integer> voters = state.latestMembership().voters();
        int rank = Math.floorMod(voters.indexOf(state.nodeId) - state.groupId, voters.size());
        this.ticksUntilElection = 1 + rank * RaftTiming.RECOVERY_RETRY_TICKS;
    }

    /** Starts the restart rule, which waits for {@code requiredNodeIds} as it does for members. */
    public void start(List<Integer> requiredNodeIds) {
        recovery.start(requiredNodeIds);
    }

    /** Returns the leader role, or null if this replica does not hold it. */
    public @Nullable Leader leader() {
        return leader;
    }

    public void setKnownVoters(List<Integer> voters) {
        recovery.setKnownVoters(voters);
    }

    public int leaderId() {
        return leader != null ? state.nodeId : follower.leaderId();
    }

    /** Returns whether the restart rule is satisfied. */
    public boolean hasRecovered() {
        return recovery.isComplete();
    }

    /** Returns whether the restart rule is satisfied and {@code appliedIndex} covers what a leader reported. */
    public boolean isCaughtUp(long appliedIndex) {
        return recovery.isComplete()
                && (leader != null ? leader.acceptsProposals(appliedIndex) : follower.isCaughtUp(appliedIndex));
    }

    public void tick() {
        if (log.durableIndex() > 0) {
            state.setExpectsEmptyLog(false);
        }
        state.diskHealth.tick(log.getDiskHealth(), state.listener.canApply());
        boolean countsTowardElection = follower.tick();
        recovery.tick();
        copier.tick();
        if (leader != null) {
            leader.tick();
            if (!leader.canMakeProgress()) {
                LOG.warn("{} steps down in term {}: no quorum responds, or its disk is stalled", state, state.term());
                becomeFollower();
            }
        } else if (isElectable() && countsTowardElection && isElectionDue()) {
            startElection(ElectionKind.PRE_VOTE);
        } else if (election != null) {
            election.requestVotes();
        }
    }

    /** Signals that {@link PeerHealth#isStopped} has become true for some node. */
    public void onPeerStopped() {
        if (leader == null && isElectable() && follower.mustSucceedLeader()) {
            startElection(ElectionKind.PRE_VOTE);
        }
    }

    private boolean isElectionDue() {
        if (follower.isLeaderStopped()) {
            ticksUntilElection = Math.min(ticksUntilElection, RaftTiming.STOPPED_LEADER_TICKS);
        }
        return --ticksUntilElection <= 0 || follower.mustSucceedLeader();
    }

    /** Signals that earlier changes of the log have become durable. */
    public void onDurable() {
        state.releaseHeldMessages();
        recovery.checkFloor();
        if (leader == null) {
            follower.acknowledgeDurableEntries();
        }
        checkElectionResult();
    }

    /** Signals that the {@link RecoveryRecord} has become durable. */
    public void answerHeldQueries() {
        recovery.answerHeldQueries();
    }

    /** Signals that the state machine is about to lose its state. The replica must not lead. */
    public void cancelElection() {
        election = null;
    }

    /** Aligns the log with a state machine that now holds the committed {@code position}. */
    public void onSnapshotInstalled(LogPosition position, Membership membership) {
        observeTerm(position.term());
        if (!log.contains(position)) {
            // The log ends before a committed entry or conflicts with it, so no later entry in it can ever commit.
            log.reset(position, membership);
            follower.forgetVerifiedPrefix();
        }
        state.advanceCommitIndex(position.index());
    }

    /**
     * Appends an entry from an {@link EntryChannel}, unless that needs more than extending the log. If it returns true,
     * the caller may acknowledge the entry once all changes so far are durable.
     */
    public boolean tryAppendNext(int senderId, EntryView entry) {
        return recovery.isComplete() && follower.tryAppendNext(senderId, entry);
    }

    public void requestRefusedEntries() {
        follower.requestRefusedEntries();
    }

    /** {@code senderTokens} are the sender's {@link ReplicaState#listTokens}; a release without fencing has none. */
    public void onMessage(int senderId, List<FencingToken> senderTokens, RaftMessage message) {
        boolean isSenderFenced = false;
        for (FencingToken token : senderTokens) {
            FencingToken known = state.findToken(token.nodeId());
            if (token.supersedes(known)) {
                state.saveToken(token);
                fenceEarlierProcess(token.nodeId());
            } else if (token.nodeId() == senderId) {
                isSenderFenced = !token.equals(known);
            }
        }
        recovery.addContact(senderId);
        if (!isSenderFenced) {
            dispatchMessage(senderId, message);
        } else if (message instanceof RecoveryQuery query) {
            // The tokens of the reply make the sender start again with a higher one.
            recovery.answerQuery(senderId, query, null);
        }
    }

    private void fenceEarlierProcess(int nodeId) {
        if (nodeId == state.nodeId) {
            // The other process may have voted and acknowledged, so this replica's log is now like an old disk.
            becomeFollower();
            follower.forgetLeader();
            state.startIncarnation();
            recovery.restart();
        } else if (leader != null) {
            leader.onProcessReplaced(nodeId);
        } else if (election != null) {
            election.discardVote(nodeId);
        } else if (follower.leaderId() == nodeId) {
            follower.forgetLeader();
        }
    }

    private void dispatchMessage(int senderId, RaftMessage message) {
        switch (message) {
            case TermMessage termMessage -> {
                if (recovery.hasFloor()) {
                    onTermMessage(senderId, termMessage);
                }
            }
            case RecoveryQuery query ->
                recovery.answerQuery(
                        senderId,
                        query,
                        leader != null && query.barrierRequested()
                                ? leader.requestBarrier(senderId, query.incarnation())
                                : null);
            case RecoveryReply reply -> recovery.onReply(senderId, reply);
            case CopyRequest request -> copier.onRequest(senderId, request);
            case CopyResponse response -> copier.onResponse(senderId, response);
            case SnapshotRequest _, SnapshotStatus _, SnapshotChunk _ ->
                throw new IllegalArgumentException("the host transfers snapshots");
        }
    }

    private void onTermMessage(int senderId, TermMessage message) {
        if (message instanceof VoteRequest request) {
            onVoteRequest(senderId, request);
            return;
        }
        if (message instanceof VoteResponse response && response.granted()) {
            if (election != null) {
                election.recordVote(senderId, response);
                checkElectionResult();
            }
            return;
        }
        observeTerm(message.term());
        if (message.term() == state.term()) {
            onCurrentTermMessage(senderId, message);
        } else if (message instanceof Append) {
            state.send(senderId, new AppendRejected(state.groupId, state.term(), 0, 0));
        }
    }

    private void onCurrentTermMessage(int senderId, TermMessage message) {
        if (message instanceof Append append) {
            checkState(leader == null, "%s found a second leader in term %s", state, state.term());
            becomeFollower();
            boolean acceptsLeadership = recovery.isComplete()
                    && state.listener.isStateUsable()
                    && !state.listener.hasApplyBacklog()
                    && !state.isResigning();
            follower.onAppend(senderId, append, acceptsLeadership);
        } else if (message instanceof AppendAccepted accepted && leader != null) {
            leader.onAccepted(senderId, accepted);
        } else if (message instanceof AppendRejected rejected && leader != null) {
            leader.onRejected(senderId, rejected);
        } else if (message instanceof TimeoutNow && isElectable()) {
            startElection(ElectionKind.TRANSFER);
        }
    }

    private void onVoteRequest(int candidateId, VoteRequest request) {
        // Raft thesis, section 4.2.3: a replica that hears from a leader ignores candidates.
        boolean hasLeader = leader != null || follower.hasResponsiveLeader();
        if (!recovery.isComplete() || (hasLeader && request.kind() != ElectionKind.TRANSFER)) {
            return;
        }
        boolean granted = request.kind() == ElectionKind.PRE_VOTE
                ? tryGrantPreVote(candidateId, request)
                : tryGrantVote(candidateId, request);
        long term = granted ? request.term() : state.term();
        state.send(candidateId, new VoteResponse(state.groupId, term, request.kind(), request.incarnation(), granted));
        if (request.kind() == ElectionKind.PRE_VOTE
                && election == null
                && isElectable()
                && !request.lastPosition().isAtLeast(log.lastPosition())) {
            // The candidate lacks entries that this replica has, and neither hears from a leader.
            startElection(ElectionKind.PRE_VOTE);
        }
    }

    /** Raft thesis, section 9.6: a pre-vote changes no term, so a rejoining replica cannot depose a leader. */
    private boolean tryGrantPreVote(int candidateId, VoteRequest request) {
        if (request.term() <= state.term() || !request.lastPosition().isAtLeast(log.lastPosition())) {
            return false;
        }
        if (election != null && election.kind() == ElectionKind.PRE_VOTE && candidateId < state.nodeId) {
            // Two simultaneous pre-candidates would both succeed and then split the vote.
            election = null;
        }
        return true;
    }

    /** Raft thesis, section 3.6.1: one vote per term, and only for a log that is at least as up to date. */
    private boolean tryGrantVote(int candidateId, VoteRequest request) {
        observeTerm(request.term());
        int votedFor = log.hardState().votedFor();
        if (request.term() != state.term()
                || (votedFor != HardState.NO_VOTE && votedFor != candidateId)
                || !request.lastPosition().isAtLeast(log.lastPosition())) {
            return false;
        }
        log.saveHardState(new HardState(state.term(), candidateId));
        becomeFollower();
        return true;
    }

    private boolean isElectable() {
        // Raft thesis, section 4.2.2: an outgoing voter may have the only log that can win an election.
        return recovery.isComplete()
                && state.listener.isStateUsable()
                && (state.isVoter() || state.hasUncommittedRemoval());
    }

    private void startElection(ElectionKind kind) {
        resetElectionTimer();
        follower.forgetLeader();
        if (kind != ElectionKind.PRE_VOTE) {
            log.saveHardState(new HardState(state.term() + 1, state.nodeId));
        }
        election = new Election(state, kind);
        election.requestVotes();
        checkElectionResult();
    }

    private void checkElectionResult() {
        if (election == null || !election.isWon()) {
            return;
        }
        if (election.kind() == ElectionKind.PRE_VOTE) {
            startElection(ElectionKind.TIMEOUT);
        } else {
            LOG.debug("{} leads in term {}", state, state.term());
            election = null;
            leader = new Leader(state);
        }
    }

    private void observeTerm(long term) {
        if (term > state.term()) {
            follower.enterTerm(term);
            election = null;
            if (leader != null) {
                becomeFollower();
            }
        }
    }

    private void becomeFollower() {
        election = null;
        resetElectionTimer();
        if (leader != null) {
            leader.close();
            leader = null;
            state.listener.onLeadershipEnded();
        }
    }

    private void resetElectionTimer() {
        ticksUntilElection = state.random.nextInt(RaftTiming.MIN_ELECTION_TICKS, RaftTiming.MAX_ELECTION_TICKS + 1);
    }
}
