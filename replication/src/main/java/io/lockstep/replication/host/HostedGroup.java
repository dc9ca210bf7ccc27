package io.lockstep.replication.host;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lockstep.replication.EntryView;
import io.lockstep.replication.LogEntry;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.Membership;
import io.lockstep.replication.ReplicatedGroup;
import io.lockstep.replication.ReplicatedGroup.ReadIndexCallback;
import io.lockstep.replication.StateMachine;
import io.lockstep.replication.raft.EntryChannel;
import io.lockstep.replication.raft.FencingToken;
import io.lockstep.replication.raft.Leader;
import io.lockstep.replication.raft.RaftMessage;
import io.lockstep.replication.raft.RaftMessage.SnapshotChunk;
import io.lockstep.replication.raft.RaftMessage.SnapshotRequest;
import io.lockstep.replication.raft.RaftMessage.SnapshotStatus;
import io.lockstep.replication.raft.RaftReplica;
import io.lockstep.replication.raft.RecoveryRecord;
import io.lockstep.replication.raft.ReplicaListener;
import io.lockstep.replication.raft.ReplicaState;
import io.lockstep.replication.wal.GroupLog;
import io.lockstep.runtime.PeerHealth;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects one {@link RaftReplica} to its state machine, its log and the node's shared outbox. */
final class HostedGroup implements ReplicatedGroup, ReplicaListener, GroupLog.Owner {
    private static final Logger LOG = LoggerFactory.getLogger(HostedGroup.class);

    private static final int MAX_UNAPPLIED_ENTRIES_OF_SUCCESSOR = 256;

    private final RaftHost host;
    private final GroupLog log;
    private final StateMachine stateMachine;
    private final ReplicaState state;
    private final RaftReplica replica;
    private final EntryApplier applier;
    private final SnapshotSender snapshotSender;
    private final SnapshotReceiver snapshotReceiver;
    private final ReadIndexQueue pendingReads = new ReadIndexQueue();
    private long retentionIndex = Long.MAX_VALUE;
    /** Proposals after this index wait for the next round. */
    private long sendableIndex = Long.MAX_VALUE;

    private long publishedVoterTerm;
    private boolean leading;
    private boolean preparingTransfer;
    private boolean caughtUp;
    private boolean changed;
    private boolean closed;

    HostedGroup(
            RaftHost host,
            GroupLog log,
            RecoveryRecord.Store recoveryStore,
            List<Integer> knownVoters,
            LogPosition appliedPosition,
            StateMachine stateMachine) {
        this.host = host;
        this.log = log;
        this.stateMachine = stateMachine;
        this.state = new ReplicaState(
                log.groupId(),
                host.nodeId(),
                knownVoters,
                host.getLostNodeIds(),
                host.getProcessId(),
                recoveryStore,
                log,
                host.random(),
                this);
        this.replica = new RaftReplica(state);
        this.applier = new EntryApplier(log, stateMachine, appliedPosition, this::markChanged);
        this.snapshotSender = new SnapshotSender(host, state, stateMachine, applier);
        this.snapshotReceiver = new SnapshotReceiver(host, state, log, replica, stateMachine, applier);
    }

    /** Such a log names no peer that could tell that it is from an old disk. */
    boolean isSoleMember() {
        return log.lastIndex() > 0 && state.latestMembership().listNodeIds().equals(List.of(host.nodeId()));
    }

    void start(List<Integer> requiredNodeIds) {
        log.setOwner(this);
        boolean logHoldsState = state.markCommitted(applier.appliedPosition());
        if (host.options().acceptDataLoss()) {
            log.markRepaired();
            state.setExpectsEmptyLog(log.lastIndex() == 0);
            if (!logHoldsState) {
                replica.onSnapshotInstalled(applier.appliedPosition(), state.latestMembership());
            }
        } else if (!logHoldsState) {
            LOG.warn(
                    "{} has applied {}, which its log lacks; it waits for a peer to restore the log",
                    state,
                    appliedPosition());
        }
        replica.start(requiredNodeIds);
        markChanged();
    }

    void close() {
        closed = true;
        publishVoterTerm();
        applier.suspend();
        snapshotSender.close();
        snapshotReceiver.close();
        onLeadershipEnded();
    }

    void tick() {
        if (closed) {
            return;
        }
        replica.tick();
        snapshotSender.tick();
        snapshotReceiver.tick();
        if (applier.appliedIndex() < log.baseIndex()) {
            List<Integer> voters = state.latestMembership().voters();
            onSnapshotRequired(
                    leaderId() != NO_LEADER
                            ? leaderId()
                            : voters.get(host.random().nextInt(voters.size())));
        }
        markChanged();
    }

    void onPeerStopped() {
        if (!closed) {
            replica.onPeerStopped();
            markChanged();
        }
    }

    void answerHeldQueries() {
        replica.answerHeldQueries();
    }

    void onMessage(int senderId, List<FencingToken> senderTokens, RaftMessage message) {
        if (state.getLostNodeIds().contains(senderId)) {
            return;
        }
        switch (message) {
            case SnapshotRequest request -> snapshotSender.onRequest(senderId, request);
            case SnapshotStatus status -> snapshotReceiver.onStatus(status);
            case SnapshotChunk chunk -> snapshotReceiver.onChunk(chunk);
            default -> replica.onMessage(senderId, senderTokens, message);
        }
        markChanged();
    }

    boolean tryAppendNext(int senderId, EntryView entry) {
        return replica.tryAppendNext(senderId, entry);
    }

    void processChanges() {
        changed = false;
        if (closed) {
            return;
        }
        publishVoterTerm();
        Leader leader = replica.leader();
        if (leader != null) {
            leader.advanceCommitIndex();
        }
        long durableIndex = log.durableIndex();
        if (durableIndex < state.commitIndex()) {
            log.notifyWhenDurable();
        }
        applier.applyUpTo(Math.min(state.commitIndex(), durableIndex));
        long appliedIndex = applier.appliedIndex();
        if (!state.getLostNodeIds().isEmpty() && replica.isCaughtUp(appliedIndex) && areLostNodesRemoved()) {
            state.clearLostNodeIds();
        }
        caughtUp = isStateUsable()
                && replica.hasRecovered()
                && (caughtUp
                        || (replica.isCaughtUp(appliedIndex)
                                && commitIndex() > 0
                                && state.getLostNodeIds().isEmpty()));
        if (!closed && leader != null) {
            if (!leading && leader.acceptsProposals(appliedIndex)) {
                leading = true;
                stateMachine.onLeadershipGained(state.term());
            }
            leader.sendAppends(sendableIndex);
            if (!pendingReads.isEmpty()) {
                pendingReads.confirmReads(leader, appliedPosition());
            }
        }
    }

    @Override
    public boolean isLeader() {
        return leading;
    }

    @Override
    public int leaderId() {
        return replica.leaderId();
    }

    @Override
    public long term() {
        return state.term();
    }

    @Override
    public LogPosition appliedPosition() {
        return applier.appliedPosition();
    }

    @Override
    public LogPosition lastPosition() {
        return log.lastPosition();
    }

    @Override
    public long propose(byte[] array, int offset, int length) {
        checkState(leading, "%s does not lead", state);
        checkArgument(length > 0, "the payload is empty");
        if (sendableIndex == Long.MAX_VALUE) {
            sendableIndex = log.lastIndex();
            host.onProposed(this, sendableIndex + 1);
        }
        EntryView entry = host.proposalView();
        entry.setPayload(array, offset, length);
        requireNonNull(replica.leader()).propose(entry);
        entry.clearPayload();
        return entry.index();
    }

    void releaseProposals() {
        sendableIndex = Long.MAX_VALUE;
        markChanged();
    }

    @Override
    public void readIndex(int readerNodeId, long readerTerm, ReadIndexCallback callback) {
        if (leading) {
            Leader leader = requireNonNull(replica.leader());
            long round = leader.formsQuorumWith(readerNodeId, readerTerm) ? 0 : leader.requestReadRound();
            pendingReads.add(round, state.commitIndex(), callback);
            markChanged();
        } else {
            callback.onNotLeader();
        }
    }

    @Override
    public boolean markCommitted(LogPosition position) {
        if (position.index() > state.commitIndex()) {
            markChanged();
        }
        return state.markCommitted(position);
    }

    @Override
    public long commitIndex() {
        return state.commitIndex();
    }

    @Override
    public long firstRetainedIndex() {
        return log.baseIndex() + 1;
    }

    @Override
    public int getEntryBytes(long index) {
        return log.getEntryBytes(index);
    }

    @Override
    public void readEntries(long fromIndex, long toIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
        log.read(fromIndex, Math.min(toIndex, state.commitIndex()), maxBytes, callback);
    }

    @Override
    public boolean tryViewEntry(long index, EntryView target) {
        return index > log.baseIndex() && index <= state.commitIndex() && log.tryViewEntry(index, target);
    }

    @Override
    public void setDurableAppliedIndex(long index) {
        applier.setDurableIndex(index);
    }

    @Override
    public void setRetentionIndex(long index) {
        retentionIndex = index;
    }

    @Override
    public Membership membership() {
        return state.getMembership(state.commitIndex());
    }

    @Override
    public void setKnownVoters(List<Integer> voters) {
        replica.setKnownVoters(voters);
    }

    @Override
    public void setTargetVoters(List<Integer> voters) {
        Leader leader = replica.leader();
        if (leader != null) {
            leader.setTargetVoters(voters);
        }
    }

    @Override
    public boolean transferLeadership(int nodeId) {
        return transferToHealthyVoter(nodeId, this::isTransferAllowed);
    }

    @Override
    public boolean forceLeadershipTransfer(int nodeId) {
        return transferToHealthyVoter(nodeId, () -> true);
    }

    private boolean transferToHealthyVoter(int nodeId, BooleanSupplier isAllowed) {
        Leader leader = replica.leader();
        return leader != null
                && leader.canTransferTo(nodeId)
                && !leader.hasWorseDisk(nodeId)
                && tryStartTransfer(nodeId, isAllowed);
    }

    private boolean tryStartTransfer(int nodeId, BooleanSupplier isAllowed) {
        Leader leader = replica.leader();
        if (leader == null || preparingTransfer || !leader.canTransferTo(nodeId) || !isAllowed.getAsBoolean()) {
            return false;
        }
        preparingTransfer = true;
        stateMachine.prepareLeadershipTransfer(() -> {
            preparingTransfer = false;
            if (!closed && leader.equals(replica.leader()) && isAllowed.getAsBoolean()) {
                leader.transferLeadership(nodeId);
                markChanged();
            }
        });
        return true;
    }

    private boolean isTransferAllowed() {
        return state.isResigning() || stateMachine.allowsLeadershipTransfer();
    }

    @Override
    public void onSuccessorChosen(int nodeId) {
        tryStartTransfer(nodeId, this::isTransferAllowed);
    }

    @Override
    public void onHandoverRequired(int nodeId) {
        tryStartTransfer(nodeId, () -> true);
    }

    @Override
    public boolean isQuorumDiskFull() {
        Leader leader = replica.leader();
        return leader != null && leader.isQuorumDiskFull();
    }

    void resign() {
        state.resign();
    }

    boolean hasResigned() {
        Leader leader = replica.leader();
        return leader == null || leader.findSuccessor().isEmpty();
    }

    @Override
    public boolean isCaughtUp() {
        return caughtUp;
    }

    @Override
    public void send(int nodeId, RaftMessage message) {
        if (!closed) {
            publishVoterTerm();
            host.send(nodeId, state, message);
        }
    }

    @Override
    public PeerHealth getPeerHealth() {
        return host.network().getPeerHealth();
    }

    @Override
    public EntryChannel getEntryChannel(int nodeId) {
        return host.getEntryChannel(nodeId, log.groupId());
    }

    @Override
    public void onFollowerResponded() {
        markChanged();
    }

    @Override
    public void onLeadershipEnded() {
        if (leading) {
            leading = false;
            stateMachine.onLeadershipLost();
            pendingReads.failReads();
        }
    }

    @Override
    public void onSnapshotRequired(int nodeId) {
        snapshotReceiver.startTransfer(nodeId);
    }

    @Override
    public boolean isStateUsable() {
        return applier.isStateUsable();
    }

    @Override
    public boolean mayCreateGroup() {
        return stateMachine.mayCreateGroup();
    }

    @Override
    public boolean isGroupKnownToExist() {
        return stateMachine.isGroupKnownToExist();
    }

    @Override
    public boolean canApply() {
        return stateMachine.canApply();
    }

    @Override
    public boolean canAppend(EntryView entry) {
        return stateMachine.canAppend(entry);
    }

    @Override
    public void requestRefusedEntries() {
        replica.requestRefusedEntries();
    }

    @Override
    public boolean hasApplyBacklog() {
        return !canApply() || state.commitIndex() - applier.appliedIndex() > MAX_UNAPPLIED_ENTRIES_OF_SUCCESSOR;
    }

    @Override
    public void onDurable() {
        if (!closed) {
            replica.onDurable();
            markChanged();
        }
    }

    @Override
    public long durableAppliedIndex() {
        return Math.min(applier.durableIndex(), state.commitIndex());
    }

    @Override
    public long computeConsumedIndex() {
        Leader leader = replica.leader();
        long replicatedIndex = leader != null ? leader.computeReplicatedIndex() : Long.MAX_VALUE;
        return Math.min(retentionIndex - 1, replicatedIndex);
    }

    /** Until then, a start without the operator's override would wait for them again. */
    private boolean areLostNodesRemoved() {
        return appliedPosition().term() == state.term()
                && Collections.disjoint(membership().listNodeIds(), state.getLostNodeIds());
    }

    /** Must precede every message, because a vote makes the earlier term useless as a confirmation of its leader. */
    private void publishVoterTerm() {
        long term = !closed && replica.hasRecovered() ? state.computeVoterTerm(host.nodeId()) : 0;
        if (term != publishedVoterTerm) {
            publishedVoterTerm = term;
            host.publishVoterTerm(log.groupId(), term);
        }
    }

    private void markChanged() {
        if (!changed) {
            changed = true;
            host.enqueueChangedGroup(this);
        }
    }
}
