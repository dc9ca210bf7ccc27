package io.lockstep.replication;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.lockstep.replication.host.RecoveryFile;
import io.lockstep.replication.raft.EntryChannel;
import io.lockstep.replication.raft.FencingToken;
import io.lockstep.replication.raft.Leader;
import io.lockstep.replication.raft.RaftMessage;
import io.lockstep.replication.raft.RaftMessage.ElectionKind;
import io.lockstep.replication.raft.RaftMessage.VoteRequest;
import io.lockstep.replication.raft.RaftMessage.VoteResponse;
import io.lockstep.replication.raft.RaftReplica;
import io.lockstep.replication.raft.ReplicaListener;
import io.lockstep.replication.raft.ReplicaState;
import io.lockstep.replication.wal.GroupLog;
import io.lockstep.replication.wal.WriteAheadLog;
import io.lockstep.runtime.PeerHealth;
import io.lockstep.simulation.SimulatedNode;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Bare {@link RaftReplica}s whose every tick and message a test schedules. Safety is checked after each step. */
final class ScriptedGroup {
    private static final int LEADER_EXPIRY_TICKS = 7;
    private static final int RECOVERY_TICKS = 5;
    private static final int MAX_CAMPAIGN_TICKS = 30;

    private final Simulation simulation = new Simulation(1);
    private final List<Integer> voters;
    private final Map<Integer, Replica> replicas = new TreeMap<>();
    private final List<Envelope> inTransit = new ArrayList<>();
    private final GroupHistory history = new GroupHistory();
    private boolean sendsTokens = true;

    record Envelope(int senderId, int destinationId, List<FencingToken> tokens, RaftMessage message) {}

    ScriptedGroup(int voterCount) {
        voters = IntStream.range(0, voterCount).boxed().toList();
        voters.forEach(this::restartNode);
        exchangeAllMessages();
    }

    /** Sends messages as a release without fencing does, for schedules that fencing would cut short. */
    void disableFencing() {
        sendsTokens = false;
    }

    void restartNode(int nodeId) {
        simulation.node(nodeId).crash();
        replicas.put(nodeId, new Replica(nodeId));
        runStep(nodeId, replica -> replica.start(List.of()));
    }

    void restartWithEmptyDisk(int nodeId) {
        simulation.node(nodeId).crash();
        simulation.node(nodeId).restoreStorage(SimulatedNode.StorageImage.EMPTY);
        restartNode(nodeId);
    }

    void stallDisk(int nodeId) {
        simulation.node(nodeId).process().pause();
    }

    LogPosition proposeCommand(int nodeId, int payloadBytes) {
        EntryView entry = new EntryView();
        entry.setPayload(new byte[payloadBytes], 0, payloadBytes);
        runStep(nodeId, raft -> raft.leader().propose(entry));
        return getLastPosition(nodeId);
    }

    void setTargetVoters(int leaderId, List<Integer> targetVoters) {
        runStep(leaderId, raft -> raft.leader().setTargetVoters(targetVoters));
    }

    LogPosition getLastPosition(int nodeId) {
        return replicas.get(nodeId).log.lastPosition();
    }

    boolean isCommitted(LogPosition position) {
        return history.contains(position);
    }

    List<Integer> listLeaders() {
        return voters.stream()
                .filter(id -> replicas.get(id).raft.leader() != null)
                .toList();
    }

    void tickNode(int nodeId, int tickCount) {
        IntStream.range(0, tickCount).forEach(_ -> runStep(nodeId, RaftReplica::tick));
    }

    /** Ticks the nodes until they no longer consider a leader responsive, and drops all messages. */
    void expireLeader(int... nodeIds) {
        Arrays.stream(nodeIds).forEach(nodeId -> tickNode(nodeId, LEADER_EXPIRY_TICKS));
        inTransit.clear();
    }

    /** Runs the pre-vote of {@code candidateId} with {@code voterIds}, and leaves its vote requests in transit. */
    void runPreVote(int candidateId, int... voterIds) {
        expireLeader(voterIds);
        Predicate<Envelope> isPreVote = envelope ->
                (envelope.message() instanceof VoteRequest request && request.kind() == ElectionKind.PRE_VOTE)
                        || envelope.message() instanceof VoteResponse;
        for (int i = 0; i < MAX_CAMPAIGN_TICKS && inTransit.stream().noneMatch(isPreVote); i++) {
            inTransit.clear();
            tickNode(candidateId, 1);
        }
        deliverMatching(isPreVote.and(matchNodes(Ints.concat(new int[] {candidateId}, voterIds))));
        holdMessages(isPreVote);
    }

    /** Gives {@code nodeId} enough ticks to query {@code peerIds} and to copy a log from them. */
    void runRecovery(int nodeId, int... peerIds) {
        for (int i = 0; i < RECOVERY_TICKS; i++) {
            tickNode(nodeId, 1);
            exchangeMatching(matchNodes(Ints.concat(new int[] {nodeId}, peerIds))
                    .and(envelope -> !(envelope.message() instanceof VoteRequest)));
        }
    }

    void runElection(int candidateId, int... voterIds) {
        runPreVote(candidateId, voterIds);
        exchangeMessages(Ints.concat(new int[] {candidateId}, voterIds));
    }

    /** Delivers messages among {@code nodeIds} until there are none, and drops all others. */
    void exchangeMessages(int... nodeIds) {
        exchangeMatching(matchNodes(nodeIds));
    }

    void exchangeAllMessages() {
        exchangeMatching(_ -> true);
    }

    void exchangeMatching(Predicate<Envelope> filter) {
        deliverMatching(filter);
        inTransit.clear();
    }

    /** Delivers matching messages until there are none, and leaves the others in transit. */
    void deliverMatching(Predicate<Envelope> filter) {
        while (inTransit.stream().anyMatch(filter)) {
            deliverMessages(holdMessages(filter));
        }
    }

    List<Envelope> holdMessagesTo(int nodeId) {
        return holdMessages(envelope -> envelope.destinationId() == nodeId);
    }

    void deliverMessages(List<Envelope> envelopes) {
        checkArgument(!envelopes.isEmpty(), "the script expected a message that was not sent");
        for (Envelope envelope : envelopes) {
            runStep(
                    envelope.destinationId(),
                    raft -> raft.onMessage(envelope.senderId(), envelope.tokens(), envelope.message()));
        }
    }

    /** Runs without faults and requires every replica to recover and to commit a new entry. */
    void assertGroupConverges() {
        for (int i = 0; i < 60; i++) {
            voters.forEach(nodeId -> tickNode(nodeId, 1));
            exchangeAllMessages();
        }
        assertThat(listLeaders()).hasSize(1);
        LogPosition position = proposeCommand(listLeaders().getFirst(), 1);
        exchangeAllMessages();
        assertThat(isCommitted(position)).isTrue();
        assertThat(voters)
                .allMatch(id -> getLastPosition(id).equals(position)
                        && replicas.get(id).raft.isCaughtUp(position.index()));
    }

    static Predicate<Envelope> matchNodes(int... nodeIds) {
        return envelope ->
                Ints.contains(nodeIds, envelope.senderId()) && Ints.contains(nodeIds, envelope.destinationId());
    }

    private List<Envelope> holdMessages(Predicate<Envelope> filter) {
        List<Envelope> held = inTransit.stream().filter(filter).toList();
        inTransit.removeIf(filter);
        return held;
    }

    private void runStep(int nodeId, Consumer<RaftReplica> event) {
        Replica replica = replicas.get(nodeId);
        event.accept(replica.raft);
        replica.wal.flush();
        simulation.runFor(Duration.ofMillis(5));
        Leader leader = replica.raft.leader();
        if (leader != null) {
            leader.advanceCommitIndex();
            leader.sendAppends(Long.MAX_VALUE);
            history.recordLeader(replica.state.term(), replica);
            LogPosition committed = history.lastPosition();
            checkState(
                    replica.state.term() < committed.term() || replica.log.contains(committed),
                    "leader %s lacks %s",
                    nodeId,
                    committed);
        }
        for (long index = 1; index <= replica.state.commitIndex(); index++) {
            history.recordState(replica.log.getPosition(index), 0);
        }
    }

    private final class Replica implements ReplicaListener {
        private final int nodeId;
        private final WriteAheadLog wal;
        private final GroupLog log;
        private final ReplicaState state;
        private final RaftReplica raft;

        Replica(int nodeId) {
            this.nodeId = nodeId;
            wal = WriteAheadLog.open(simulation.node(nodeId).start(1), 0, ReplicationOptions.forMemoryBudget(4 << 20));
            log = wal.openGroup(0);
            var recoveryFile = new RecoveryFile(simulation.node(nodeId).process(), 0, _ -> answerHeldQueries());
            long processId = simulation.random().nextLong(1, Long.MAX_VALUE);
            state = new ReplicaState(
                    0, nodeId, voters, List.of(), processId, recoveryFile.openGroup(0), log, simulation.random(), this);
            raft = new RaftReplica(state);
            log.setOwner(new GroupLog.Owner() {
                @Override
                public void onDurable() {
                    raft.onDurable();
                }

                @Override
                public long durableAppliedIndex() {
                    return 0;
                }

                @Override
                public long computeConsumedIndex() {
                    return 0;
                }
            });
        }

        private void answerHeldQueries() {
            raft.answerHeldQueries();
        }

        @Override
        public void send(int destinationId, RaftMessage message) {
            inTransit.add(new Envelope(nodeId, destinationId, sendsTokens ? state.listTokens() : List.of(), message));
        }

        /** Scripts schedule the messages of one group, so every entry travels in an append. */
        @Override
        public EntryChannel getEntryChannel(int destinationId) {
            return (_, _, _, _) -> false;
        }

        @Override
        public void onFollowerResponded() {}

        @Override
        public void onLeadershipEnded() {}

        @Override
        public void onSuccessorChosen(int successorId) {
            raft.leader().transferLeadership(successorId);
        }

        @Override
        public PeerHealth getPeerHealth() {
            return new PeerHealth(() -> 0);
        }

        @Override
        public void onHandoverRequired(int successorId) {
            onSuccessorChosen(successorId);
        }

        @Override
        public void onSnapshotRequired(int sourceId) {
            throw new AssertionError("no script discards entries");
        }

        @Override
        public boolean isStateUsable() {
            return true;
        }

        @Override
        public boolean mayCreateGroup() {
            return true;
        }

        @Override
        public boolean isGroupKnownToExist() {
            return false;
        }

        @Override
        public boolean canApply() {
            return true;
        }

        @Override
        public boolean canAppend(EntryView entry) {
            return true;
        }

        @Override
        public boolean hasApplyBacklog() {
            return false;
        }
    }
}
