package io.lockstep.replication.raft;

import io.lockstep.replication.raft.RaftMessage.ElectionKind;
import io.lockstep.replication.raft.RaftMessage.VoteRequest;
import io.lockstep.replication.raft.RaftMessage.VoteResponse;
import java.util.HashSet;
import java.util.Set;

/** One round of pre-votes or votes. */
final class Election {
    private final ReplicaState state;
    private final VoteRequest request;
    private final Set<Integer> grantingVoters = new HashSet<>();

    Election(ReplicaState state, ElectionKind kind) {
        long term = kind == ElectionKind.PRE_VOTE ? state.term() + 1 : state.term();
        this.state = state;
        this.request = new VoteRequest(state.groupId, term, kind, state.incarnation, state.log.lastPosition());
        grantingVoters.add(state.nodeId);
    }

    ElectionKind kind() {
        return request.kind();
    }

    void requestVotes() {
        for (int voter : state.voters()) {
            if (!grantingVoters.contains(voter)) {
                state.send(voter, request);
            }
        }
    }

    /** Counts a granted vote, unless it answers an earlier incarnation, which may have campaigned in the same term. */
    void recordVote(int voter, VoteResponse response) {
        if (response.term() == request.term()
                && response.kind() == request.kind()
                && response.candidateIncarnation() == state.incarnation) {
            grantingVoters.add(voter);
        }
    }

    /** The process that replaced {@code voter} may vote in this term again, without having asked this candidate. */
    void discardVote(int voter) {
        grantingVoters.remove(voter);
    }

    boolean isWon() {
        return state.log.isHardStateDurable() && ReplicaState.isMajority(state.voters(), grantingVoters::contains);
    }
}
