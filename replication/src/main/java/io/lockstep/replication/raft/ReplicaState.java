package io.lockstep.replication.raft;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.EvictingQueue;
import io.lockstep.replication.EntryView;
import io.lockstep.replication.LogEntry;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.Membership;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What all roles of one replica share: its identity, log, commit index and outgoing messages. */
public final class ReplicaState {
    private static final int MAX_HELD_MESSAGES = 64;

    final int groupId;
    final int nodeId;

    final RaftLog log;
    final DiskHealthTracker diskHealth = new DiskHealthTracker();
    final RandomGenerator random;
    final ReplicaListener listener;

    private final long processId;
    private final RecoveryRecord.Store recoveryStore;
    private final Queue<Runnable> heldSends = EvictingQueue.create(MAX_HELD_MESSAGES);
    private Membership knownMembership;
    private List<Integer> lostNodeIds;

    /** Changes with the {@link FencingToken}. */
    long incarnation;
    /** Never decreases, and never exceeds the log's last index. */
    private long commitIndex;

    private boolean resigning;

    /**
     * Creates the state of a new incarnation.
     *
     * @param lostNodeIds nodes that an operator has declared permanently lost; no quorum or query includes them
     */
    public ReplicaState(
            int groupId,
            int nodeId,
            List<Integer> knownVoters,
            List<Integer> lostNodeIds,
            long processId,
            RecoveryRecord.Store recoveryStore,
            RaftLog log,
            RandomGenerator random,
            ReplicaListener listener) {
        checkArgument(!knownVoters.isEmpty(), "knownVoters of group %s is empty", groupId);
        this.groupId = groupId;
        this.nodeId = nodeId;
        this.processId = processId;
        this.recoveryStore = recoveryStore;
        this.knownMembership = Membership.ofVoters(knownVoters);
        this.lostNodeIds = lostNodeIds;
        this.log = log;
        this.random = random;
        this.listener = listener;
        this.commitIndex = log.baseIndex();
        startIncarnation();
    }

    /** Takes a token that supersedes every known process of this node, and drops the unsent messages of the previous one. */
    void startIncarnation() {
        FencingToken previous = findToken(nodeId);
        incarnation = random.nextLong();
        heldSends.clear();
        saveToken(new FencingToken(nodeId, previous == null ? 1 : previous.generation() + 1, processId));
    }

    /** Returns the tokens that accompany every message. That of this node is this replica's own. */
    public List<FencingToken> listTokens() {
        return recoveryStore.getRecord().tokens();
    }

    @Nullable
    FencingToken findToken(int tokenNodeId) {
        return recoveryStore.getRecord().findToken(tokenNodeId);
    }

    void saveToken(FencingToken token) {
        recoveryStore.saveRecord(recoveryStore.getRecord().withToken(token));
    }

    /** Returns the current term, bound to the highest known process of {@code voterId}, or 0 if none is known. */
    public long computeVoterTerm(int voterId) {
        FencingToken token = findToken(voterId);
        return token == null ? 0 : token.bindTerm(term());
    }

    /** Sets {@link RecoveryRecord#expectsEmptyLog}. */
    public void setExpectsEmptyLog(boolean expectsEmptyLog) {
        if (expectsEmptyLog != recoveryStore.getRecord().expectsEmptyLog()) {
            recoveryStore.saveRecord(new RecoveryRecord(listTokens(), expectsEmptyLog));
        }
    }

    boolean isLogMissing() {
        return log.lastIndex() == 0 && !recoveryStore.getRecord().expectsEmptyLog();
    }

    boolean isRecoveryRecordDurable() {
        return recoveryStore.isDurable();
    }

    public List<Integer> getLostNodeIds() {
        return lostNodeIds;
    }

    /** Lets the replacements of the lost nodes use their ids. Call it once no membership in effect lists those. */
    public void clearLostNodeIds() {
        lostNodeIds = List.of();
    }

    /** Makes this replica hand over its leadership and decline transfers. It still campaigns after a timeout. */
    public void resign() {
        resigning = true;
    }

    public boolean isResigning() {
        return resigning;
    }

    public long term() {
        return log.hardState().term();
    }

    public long commitIndex() {
        return commitIndex;
    }

    /** Returns the membership in effect: the last one in the log, committed or not (Raft thesis, section 4.1). */
    public Membership latestMembership() {
        return getMembership(log.lastIndex());
    }

    public Membership getMembership(long index) {
        return Objects.requireNonNullElse(log.findMembership(index), knownMembership);
    }

    /** Accepts outside proof that {@code position} is committed. Returns whether the log has or had that entry. */
    public boolean markCommitted(LogPosition position) {
        if (log.contains(position)) {
            advanceCommitIndex(position.index());
            return true;
        }
        return position.index() < log.baseIndex();
    }

    Membership knownMembership() {
        return knownMembership;
    }

    /** Returns whether they changed. */
    boolean replaceKnownVoters(List<Integer> voters) {
        Membership previous = knownMembership;
        knownMembership = Membership.ofVoters(voters);
        return !knownMembership.equals(previous);
    }

    List<Integer> voters() {
        return excludeLostNodes(latestMembership().voters());
    }

    boolean isVoter() {
        return voters().contains(nodeId);
    }

    /** Returns whether the entry that removes this replica from the voters is not known to be committed. */
    boolean hasUncommittedRemoval() {
        return commitIndex < log.lastMembershipIndex()
                && excludeLostNodes(latestMembership().outgoingVoters()).contains(nodeId);
    }

    List<Integer> excludeLostNodes(List<Integer> nodeIds) {
        return lostNodeIds.isEmpty()
                ? nodeIds
                : nodeIds.stream().filter(id -> !lostNodeIds.contains(id)).toList();
    }

    static boolean isMajority(List<Integer> voters, IntPredicate predicate) {
        int count = 0;
        for (int voter : voters) {
            count += predicate.test(voter) ? 1 : 0;
        }
        return count > voters.size() / 2;
    }

    void advanceCommitIndex(long index) {
        if (index > commitIndex) {
            checkState(index <= log.lastIndex(), "%s would commit index %s beyond the end of its log", this, index);
            commitIndex = index;
        }
    }

    /** Appends the entries that the log lacks, replacing a conflicting suffix. Their predecessor must match. Returns how many of them precede the first that the state machine refuses. */
    int mergeEntries(List<LogEntry> entries) {
        int mergedCount = 0;
        for (LogEntry entry : entries) {
            if (entry.index() > log.baseIndex() && !log.contains(entry.position())) {
                checkState(entry.index() > commitIndex, "%s would overwrite committed index %s", this, entry.index());
                EntryView view = EntryView.of(entry);
                if (!listener.canAppend(view)) {
                    break;
                }
                log.append(view);
                log.notifyWhenDurable();
            }
            mergedCount++;
        }
        return mergedCount;
    }

    /** Sends {@code message} once the term and vote that it may reveal are durable. */
    void send(int destinationId, RaftMessage message) {
        if (log.isHardStateDurable()) {
            listener.send(destinationId, message);
        } else {
            heldSends.add(() -> listener.send(destinationId, message));
        }
    }

    void releaseHeldMessages() {
        while (log.isHardStateDurable() && !heldSends.isEmpty()) {
            heldSends.remove().run();
        }
    }

    @Override
    public String toString() {
        return "group " + groupId + " on node " + nodeId;
    }
}
