package io.lockstep.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.replication.ScriptedGroup.Envelope;
import io.lockstep.replication.raft.RaftMessage.Append;
import io.lockstep.replication.raft.RaftMessage.VoteResponse;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The schedules that break weaker restart rules; journal/design/restart-rule.md describes each. */
class RestartRuleTest {
    private static final int A = 0;
    private static final int B = 1;
    private static final int C = 2;
    private static final int D = 3;
    private static final int E = 4;

    private ScriptedGroup group;

    private void startWithLeaderA(int voterCount) {
        group = new ScriptedGroup(voterCount);
        group.runElection(A, IntStream.range(1, voterCount).toArray());
    }

    @AfterEach
    void assertGroupConverges() {
        group.assertGroupConverges();
    }

    @Test
    void voteHeldByAnUnreachableCandidateIsNotCastAgain() {
        group = new ScriptedGroup(5);
        group.disableFencing();
        group.runPreVote(A, B, C);
        List<Envelope> voteRequestToC = group.holdMessagesTo(C);
        group.exchangeMessages(A, B);
        group.restartWithEmptyDisk(B);
        group.runRecovery(B, C, D, E);
        group.deliverMessages(voteRequestToC);
        group.exchangeMessages(A, C);
        group.runElection(D, B, E);
        assertThat(group.listLeaders()).containsExactly(A);
    }

    @Test
    void acknowledgementHeldByAnUnreachableLeaderIsHonoured() {
        startWithLeaderA(5);
        LogPosition entry = group.proposeCommand(A, 1);
        List<Envelope> appendToC = group.holdMessagesTo(C);
        group.exchangeMessages(A, B);
        group.restartWithEmptyDisk(B);
        group.runRecovery(B, C, D, E);
        group.deliverMessages(appendToC);
        group.exchangeMessages(A, C);
        group.runElection(D, B, E);
        assertThat(group.isCommitted(entry)).isTrue();
        assertThat(group.listLeaders()).containsExactly(A);
    }

    @Test
    void replyOfAnotherEmptyReplicaDoesNotEndRecovery() {
        startWithLeaderA(5);
        LogPosition entry = group.proposeCommand(A, 1);
        group.exchangeMessages(A, B, C);
        group.restartWithEmptyDisk(B);
        group.restartWithEmptyDisk(C);
        group.runRecovery(B, C, D, E);
        group.runElection(D, B, E);
        assertThat(group.isCommitted(entry)).isTrue();
        assertThat(group.listLeaders()).containsExactly(A);
    }

    @Test
    void voteForAnEarlierIncarnationIsNotCounted() {
        group = new ScriptedGroup(3);
        group.disableFencing();
        group.runPreVote(A, B);
        List<Envelope> voteRequestToB = group.holdMessagesTo(B);
        group.holdMessagesTo(C);
        group.restartWithEmptyDisk(A);
        group.exchangeAllMessages();
        group.restartNode(B);
        group.exchangeAllMessages();
        group.deliverMessages(voteRequestToB);
        List<Envelope> staleVote = group.holdMessagesTo(A);
        for (int nodeId : List.of(B, A)) {
            group.restartWithEmptyDisk(nodeId);
            group.exchangeAllMessages();
        }
        group.runPreVote(A, B);
        group.deliverMessages(staleVote);
        group.runElection(C, B);
        assertThat(group.listLeaders()).containsExactly(C);
    }

    @Test
    void staleQueryDoesNotExcludeTheRunningIncarnation() {
        startWithLeaderA(3);
        group.restartNode(C);
        List<Envelope> staleQuery = group.holdMessagesTo(A);
        group.restartNode(C);
        group.exchangeAllMessages();
        group.deliverMessages(staleQuery);
        LogPosition entry = group.proposeCommand(A, 1);
        group.exchangeMessages(A, C);
        assertThat(group.isCommitted(entry)).isTrue();
    }

    @Test
    void floorWhoseOnlyCopyIsLostGetsReplaced() {
        startWithLeaderA(3);
        LogPosition entry = group.proposeCommand(A, 1);
        group.exchangeMessages(A);
        List.of(A, B, C).forEach(group::restartNode);
        group.exchangeAllMessages();
        group.restartWithEmptyDisk(A);
        group.assertGroupConverges();
        assertThat(group.isCommitted(entry)).isFalse();
    }

    @Test
    void copyDoesNotTruncateACommittedEntry() {
        startWithLeaderA(5);
        // It fills a whole append, so it can reach C without the no-op that follows it.
        LogPosition entry = group.proposeCommand(A, 128 << 10);
        group.runPreVote(B, D, E);
        group.exchangeMatching(
                ScriptedGroup.matchNodes(B, D, E).and(envelope -> !(envelope.message() instanceof Append)));
        group.restartNode(C);
        group.exchangeAllMessages();
        group.tickNode(C, 3);
        group.deliverMessages(group.holdMessagesTo(B));
        List<Envelope> copyFromB = group.holdMessagesTo(C);
        // A's first attempt only tells it the current term.
        group.runElection(A, D, E);
        group.runElection(A, D, E);
        group.tickNode(A, 1);
        group.exchangeMatching(ScriptedGroup.matchNodes(A, C)
                .and(envelope -> !(envelope.message() instanceof Append append
                        && append.previous().equals(entry))));
        group.expireLeader(C);
        group.deliverMessages(copyFromB);
        assertThat(group.isCommitted(entry)).isTrue();
        assertThat(group.getLastPosition(C)).isEqualTo(entry).isLessThan(group.getLastPosition(B));
    }

    @Test
    void secondPassSeesAnElectionWonDuringTheFirst() {
        group = new ScriptedGroup(5);
        group.disableFencing();
        group.runPreVote(A, B, D);
        List<Envelope> voteRequestToD = group.holdMessagesTo(D);
        group.exchangeMessages(A, B);
        group.restartWithEmptyDisk(B);
        List<Envelope> queryToA = group.holdMessagesTo(A);
        group.runRecovery(B, C, D, E);
        group.deliverMessages(voteRequestToD);
        group.exchangeMatching(envelope -> envelope.destinationId() == A);
        assertThat(group.listLeaders()).containsExactly(A);
        group.restartWithEmptyDisk(A);
        group.deliverMessages(queryToA);
        group.exchangeAllMessages();
        group.runElection(C, B, E);
        assertThat(group.listLeaders()).isEmpty();
    }

    @Test
    void voteRequestOfAFencedIncarnationIsIgnored() {
        group = new ScriptedGroup(3);
        group.runPreVote(A, B);
        List<Envelope> voteRequestToB = group.holdMessagesTo(B);
        group.holdMessagesTo(C);
        group.restartWithEmptyDisk(A);
        group.exchangeAllMessages();
        group.restartNode(B);
        group.exchangeAllMessages();
        group.deliverMessages(voteRequestToB);
        assertThat(group.holdMessagesTo(A)).noneMatch(envelope -> envelope.message() instanceof VoteResponse);

        group.runElection(C, B);
        assertThat(group.listLeaders()).containsExactly(C);
    }

    @Test
    void electionDuringTheFirstPassCannotUseTheFencedVote() {
        group = new ScriptedGroup(5);
        group.runPreVote(A, B, D);
        List<Envelope> voteRequestToD = group.holdMessagesTo(D);
        group.exchangeMessages(A, B);
        group.restartWithEmptyDisk(B);
        List<Envelope> queryToA = group.holdMessagesTo(A);
        group.runRecovery(B, C, D, E);
        group.deliverMessages(voteRequestToD);
        group.exchangeMatching(envelope -> envelope.destinationId() == A);
        assertThat(group.listLeaders()).isEmpty();

        group.restartWithEmptyDisk(A);
        group.deliverMessages(queryToA);
        group.exchangeAllMessages();
        group.runElection(C, B, E);
        assertThat(group.listLeaders()).isEmpty();
    }

    @Test
    void leaderCommitsOnlyWhatItHasFsynced() {
        startWithLeaderA(3);
        group.stallDisk(A);
        LogPosition entry = group.proposeCommand(A, 1);
        group.exchangeAllMessages();
        assertThat(group.isCommitted(entry)).isFalse();
        group.restartNode(A);
    }

    @Test
    void voteOfAnEarlierIncarnationIsDiscardedOnceItsSuccessorIsKnown() {
        group = new ScriptedGroup(5);
        group.runPreVote(A, B, C);
        List<Envelope> voteRequestToC = group.holdMessagesTo(C);
        group.exchangeMessages(A, B);

        group.restartWithEmptyDisk(B);
        group.runRecovery(B, C, D, E);
        group.deliverMessages(voteRequestToC);
        group.exchangeMessages(A, C);

        assertThat(group.listLeaders()).isEmpty();
    }

    @Test
    void barrierLetsAReplicaRejoinWhileAnotherIsDown() {
        startWithLeaderA(5);
        group.restartWithEmptyDisk(B);
        for (int i = 0; i < 6; i++) {
            group.tickNode(A, 1);
            group.tickNode(B, 1);
            group.exchangeMessages(A, B, C, D);
        }
        group.runElection(B, C, D);
        assertThat(group.listLeaders()).contains(B);
    }
}
