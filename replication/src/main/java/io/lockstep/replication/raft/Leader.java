package io.lockstep.replication.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.lockstep.replication.EntryView;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.Membership;
import io.lockstep.replication.raft.RaftMessage.AppendAccepted;
import io.lockstep.replication.raft.RaftMessage.AppendRejected;
import io.lockstep.replication.raft.RaftMessage.TimeoutNow;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader of one term: replication, commitment, ReadIndex rounds, membership changes and leadership transfer. */
public final class Leader {
    private static final Logger LOG = LoggerFactory.getLogger(Leader.class);

    private final ReplicaState state;
    private final RaftLog log;
    private final Map<Integer, FollowerProgress> followers = new TreeMap<>();
    private final Map<Integer, Barrier> barriers = new HashMap<>();
    private final MembershipPlanner membershipPlanner;
    // Every round visits these.
    private FollowerProgress[] allFollowers = {};
    private FollowerProgress[] votingFollowers = {};
    private boolean isVoter;
    private boolean isQuorumDiskFull;

    private @Nullable FollowerProgress transferTarget;
    private int transferTicks;
    private long noOpIndex;
    private long readRound;
    private boolean readRoundRequested;
    private long durableIndexAtLastTick;
    private int diskStallTicks;
    private int ticksUntilDiskHandover;

    private record Barrier(long incarnation, LogPosition position) {}

    Leader(ReplicaState state) {
        this.state = state;
        this.log = state.log;
        this.membershipPlanner = new MembershipPlanner(state, followers);
        updateFollowers();
        // The no-op also records the voters of a new group, and removes the nodes that an operator declared lost.
        Membership latest = state.latestMembership();
        Membership surviving = new Membership(
                state.voters(),
                state.excludeLostNodes(latest.learners()),
                state.excludeLostNodes(latest.outgoingVoters()));
        boolean recordsMembership = log.lastIndex() == 0 || !surviving.equals(latest);
        noOpIndex = appendNoOp(recordsMembership ? surviving : null).index();
    }

    /** Returns whether a state machine at {@code appliedIndex} has seen every command in the log and may propose. */
    public boolean acceptsProposals(long appliedIndex) {
        return transferTarget == null && appliedIndex >= noOpIndex;
    }

    /** Appends the payload of {@code entry}, and sets its header. */
    public void propose(EntryView entry) {
        appendEntry(entry, null);
    }

    /** Returns a ReadIndex round that has not been sent yet; the next {@link #sendAppends} sends it. */
    public long requestReadRound() {
        readRoundRequested = true;
        return readRound + 1;
    }

    /** Returns whether {@code nodeId}, by being in {@code term}, has shown that no later term had a leader then. */
    public boolean formsQuorumWith(int nodeId, long term) {
        return term != 0
                && term == state.computeVoterTerm(nodeId)
                && ReplicaState.isMajority(state.voters(), voter -> voter == state.nodeId || voter == nodeId);
    }

    public long computeConfirmedReadRound() {
        return computeQuorumValue(readRound, FollowerProgress::acknowledgedReadRound);
    }

    public void setTargetVoters(List<Integer> voters) {
        membershipPlanner.setTargetVoters(voters);
    }

    /** Returns a voter that could lead instead. Different groups prefer different voters. */
    public Optional<Integer> findSuccessor() {
        return chooseCandidate(
                state.voters().stream().filter(this::isCaughtUpFollower).toList());
    }

    /** Returns a voter that should lead, if a majority without this replica has disks that are no worse than {@code worstAccepted}. */
    private Optional<Integer> findHealthierSuccessor(
            Function<FollowerProgress, DiskHealth> getHealth, DiskHealth worstAccepted) {
        List<Integer> candidates = state.voters().stream()
                .filter(nodeId -> isCaughtUpFollower(nodeId)
                        && requireNonNull(followers.get(nodeId)).silentTicks() <= RaftTiming.MAX_DISK_REPORT_AGE_TICKS
                        && !getHealth
                                .apply(requireNonNull(followers.get(nodeId)))
                                .isWorseThan(worstAccepted))
                .toList();
        // Otherwise the successor's commits would still wait for this disk.
        return ReplicaState.isMajority(state.voters(), candidates::contains)
                ? chooseCandidate(candidates)
                : Optional.empty();
    }

    /** Returns whether the follower {@code nodeId} has, or recently had, a bad disk that is worse than this one. */
    public boolean hasWorseDisk(int nodeId) {
        return requireNonNull(followers.get(nodeId))
                .getRecentDiskHealth()
                .isWorseThan(Comparators.max(DiskHealth.MODERATE, state.diskHealth.getRecentHealth()));
    }

    /** Returns whether every majority of the voters included a full disk at the last tick. */
    public boolean isQuorumDiskFull() {
        return isQuorumDiskFull;
    }

    private Optional<Integer> chooseCandidate(List<Integer> candidates) {
        return candidates.isEmpty()
                ? Optional.empty()
                : Optional.of(candidates.get(Math.floorMod(state.groupId, candidates.size())));
    }

    public boolean canTransferTo(int nodeId) {
        return transferTarget == null
                && isCaughtUpFollower(nodeId)
                && state.voters().contains(nodeId);
    }

    private boolean isCaughtUpFollower(int nodeId) {
        FollowerProgress follower = followers.get(nodeId);
        return follower != null && follower.isCaughtUp();
    }

    /** Raft thesis, section 3.10: stops proposing, and tells the target to campaign once it has the whole log. */
    public void transferLeadership(int nodeId) {
        if (canTransferTo(nodeId)) {
            transferTarget = requireNonNull(followers.get(nodeId));
            transferTarget.setTransferTarget(true);
            transferTicks = 0;
            state.listener.onLeadershipEnded();
        }
    }

    /** Returns the highest index that no responsive follower still needs. */
    public long computeReplicatedIndex() {
        return followers.values().stream()
                .filter(FollowerProgress::isResponsive)
                .mapToLong(FollowerProgress::matchIndex)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Commits what a majority has fsynced. The restart rule requires the leader to be part of that majority. */
    public void advanceCommitIndex() {
        long durableIndex = log.durableIndex();
        if (durableIndex > state.commitIndex()) {
            long index = Math.min(durableIndex, computeQuorumValue(durableIndex, FollowerProgress::matchIndex));
            // Raft thesis, section 3.6.2: an earlier term's entry commits only with one of this term.
            if (index > state.commitIndex() && log.getTerm(index) == state.term()) {
                if (state.commitIndex() < noOpIndex) {
                    // Followers redirect their readers to a new leader when they apply its first entry.
                    followers.values().forEach(FollowerProgress::requestHeartbeat);
                }
                state.advanceCommitIndex(index);
            }
        }
    }

    /** Sends the unsent entries up to {@code throughIndex}, and the ReadIndex round requested since the last call. */
    public void sendAppends(long throughIndex) {
        if (readRoundRequested) {
            readRoundRequested = false;
            readRound++;
        }
        for (FollowerProgress follower : allFollowers) {
            follower.sendAppends(Math.min(throughIndex, log.lastIndex()), readRound);
        }
        if (transferTarget != null && transferTarget.matchIndex() == log.lastIndex()) {
            state.send(transferTarget.nodeId(), new TimeoutNow(state.groupId, state.term()));
        }
    }

    void tick() {
        boolean stalled = log.durableIndex() == durableIndexAtLastTick && log.durableIndex() < log.lastIndex();
        diskStallTicks = stalled ? diskStallTicks + 1 : 0;
        durableIndexAtLastTick = log.durableIndex();
        if (transferTarget == null && (state.isResigning() || !state.isVoter())) {
            findSuccessor().ifPresent(state.listener::onSuccessorChosen);
        } else if (transferTarget == null) {
            changeMembership();
            handOverIfDiskIsDegraded();
        } else if (++transferTicks > RaftTiming.TRANSFER_TICKS) {
            transferTarget.setTransferTarget(false);
            transferTarget = null;
            noOpIndex = appendNoOp(null).index();
        }
        followers.values().forEach(FollowerProgress::tick);
        isQuorumDiskFull = computeQuorumValue(
                        state.diskHealth.getCurrentHealth() == DiskHealth.FULL ? 0 : 1,
                        follower -> follower.getDiskHealth() == DiskHealth.FULL ? 0 : 1)
                == 0;
    }

    private void handOverIfDiskIsDegraded() {
        DiskHealth ownHealth = state.diskHealth.getCurrentHealth();
        long stallTicks = state.diskHealth.getLogStallTicks();
        if (ownHealth == DiskHealth.STALLED && stallTicks <= RaftTiming.LONG_STALL_TICKS) {
            // At first the write may still finish, so open transactions get time to end.
            findHealthierSuccessor(FollowerProgress::getDiskHealth, DiskHealth.FAST)
                    .ifPresent(
                            stallTicks <= RaftTiming.FORCED_HANDOVER_STALL_TICKS
                                    ? state.listener::onSuccessorChosen
                                    : this::transferLeadership);
            return;
        }
        if (ticksUntilDiskHandover > 0) {
            ticksUntilDiskHandover--;
            return;
        }
        Optional<Integer> successor = switch (ownHealth) {
            case FAST, MODERATE -> Optional.empty();
            case SLOW -> findHealthierSuccessor(FollowerProgress::getRecentDiskHealth, DiskHealth.FAST);
            case STALLED -> findHealthierSuccessor(FollowerProgress::getDiskHealth, DiskHealth.MODERATE);
            case FULL -> findHealthierSuccessor(FollowerProgress::getRecentDiskHealth, DiskHealth.SLOW);
        };
        successor.ifPresent(nodeId -> {
            LOG.warn(
                    "{} hands its leadership to node {}, because its disk is {}",
                    state,
                    nodeId,
                    state.diskHealth.getCurrentHealth());
            ticksUntilDiskHandover = RaftTiming.DISK_HANDOVER_RETRY_TICKS;
            state.listener.onHandoverRequired(nodeId);
        });
    }

    /** Raft thesis, section 6.2: a leader without a quorum steps down, so that its clients look for another. */
    boolean canMakeProgress() {
        long quorumSilentTicks = -computeQuorumValue(0, follower -> -follower.silentTicks());
        return quorumSilentTicks <= RaftTiming.CHECK_QUORUM_TICKS && diskStallTicks <= RaftTiming.DISK_STALL_TICKS;
    }

    void onAccepted(int senderId, AppendAccepted accepted) {
        FollowerProgress follower = followers.get(senderId);
        if (follower != null) {
            follower.onAccepted(accepted);
        }
    }

    void onRejected(int senderId, AppendRejected rejected) {
        FollowerProgress follower = followers.get(senderId);
        if (follower != null) {
            follower.onRejected(rejected);
        }
    }

    void onProcessReplaced(int nodeId) {
        FollowerProgress follower = followers.get(nodeId);
        if (follower != null) {
            follower.onProcessReplaced();
        }
    }

    /** Appends one no-op per querying incarnation, and returns its position once it is committed. */
    @Nullable
    LogPosition requestBarrier(int nodeId, long incarnation) {
        Barrier barrier = barriers.get(nodeId);
        if (barrier == null || barrier.incarnation() != incarnation) {
            barrier = new Barrier(incarnation, appendNoOp(null));
            barriers.put(nodeId, barrier);
        }
        return barrier.position().index() <= state.commitIndex() ? barrier.position() : null;
    }

    void close() {
        followers.values().forEach(FollowerProgress::close);
    }

    /** A change starts only after the previous one and an entry of this term have committed. */
    private void changeMembership() {
        if (state.commitIndex() < Math.max(noOpIndex, log.lastMembershipIndex())) {
            return;
        }
        Membership next = membershipPlanner.planNextMembership();
        if (next.equals(state.latestMembership())) {
            membershipPlanner.chooseSuccessor().ifPresent(state.listener::onSuccessorChosen);
        } else {
            appendNoOp(next);
            updateFollowers();
        }
    }

    private LogPosition appendNoOp(@Nullable Membership membership) {
        appendEntry(new EntryView(), membership);
        return log.lastPosition();
    }

    private void appendEntry(EntryView entry, @Nullable Membership membership) {
        entry.setHeader(state.term(), log.lastIndex() + 1, membership);
        log.append(entry);
        log.notifyWhenDurable();
    }

    private void updateFollowers() {
        List<Integer> nodeIds = state.excludeLostNodes(state.latestMembership().listNodeIds());
        for (FollowerProgress follower : List.copyOf(followers.values())) {
            if (!nodeIds.contains(follower.nodeId())) {
                followers.remove(follower.nodeId());
                follower.close();
            }
        }
        for (int nodeId : nodeIds) {
            if (nodeId != state.nodeId) {
                followers.computeIfAbsent(nodeId, _ -> new FollowerProgress(state, nodeId));
            }
        }
        allFollowers = followers.values().toArray(FollowerProgress[]::new);
        votingFollowers = Arrays.stream(allFollowers)
                .filter(follower -> state.voters().contains(follower.nodeId()))
                .toArray(FollowerProgress[]::new);
        isVoter = state.isVoter();
    }

    /** Returns the highest value that a majority of the voters has reached. */
    private long computeQuorumValue(long ownValue, ToLongFunction<FollowerProgress> getValue) {
        long quorumValue = isVoter && isReachedByQuorum(ownValue, ownValue, getValue) ? ownValue : Long.MIN_VALUE;
        for (FollowerProgress follower : votingFollowers) {
            long value = getValue.applyAsLong(follower);
            if (value > quorumValue && isReachedByQuorum(value, ownValue, getValue)) {
                quorumValue = value;
            }
        }
        return quorumValue;
    }

    private boolean isReachedByQuorum(long value, long ownValue, ToLongFunction<FollowerProgress> getValue) {
        int count = isVoter && ownValue >= value ? 1 : 0;
        for (FollowerProgress follower : votingFollowers) {
            count += getValue.applyAsLong(follower) >= value ? 1 : 0;
        }
        return count > (votingFollowers.length + (isVoter ? 1 : 0)) / 2;
    }
}
