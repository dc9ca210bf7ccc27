package io.lockstep.replication.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.Membership;
import io.lockstep.replication.raft.RaftMessage.RecoveryQuery;
import io.lockstep.replication.raft.RaftMessage.RecoveryReply;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The restart rule. Any start may be from an old or empty disk, so a replica first learns from its peers a term that
 * covers its earlier votes and a log position, the floor, that covers its earlier acknowledgements. It acknowledges
 * nothing before it has a floor, and it neither votes nor campaigns before its durable log has reached it.
 *
 * <p>The earlier process may still be running. A peer replies only once it has stored the asker's {@link FencingToken},
 * and ignores that process from then on.
 *
 * <p>See docs/replication.md for the rule and journal/design/restart-rule.md for the counterexamples to weaker ones.
 */
final class RestartRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(RestartRecovery.class);
    private static final int WARNING_INTERVAL_TICKS = 300;

    private final ReplicaState state;
    private final RaftLog log;
    private final Set<Integer> contacts = new TreeSet<>();
    private final Map<Integer, RecoveryQuery> heldQueries = new TreeMap<>();
    private List<Integer> requiredNodeIds = List.of();
    private Map<Integer, RecoveryReply> replies = new TreeMap<>();
    private Map<Integer, RecoveryReply> previousPassReplies = Map.of();
    private @Nullable LogPosition floor;
    private int floorSourceId;
    private long pass;
    private long tickCount;
    private boolean querying;
    private boolean createsGroup;
    private boolean damageReported;
    private boolean complete;

    RestartRecovery(ReplicaState state) {
        this.state = state;
        this.log = state.log;
        state.knownMembership().listNodeIds().forEach(this::addContact);
        state.latestMembership().listNodeIds().forEach(this::addContact);
    }

    boolean hasFloor() {
        return floor != null;
    }

    boolean isComplete() {
        return complete;
    }

    /** Returns whether the log, including entries that are not durable yet, ends below the floor. */
    boolean lacksEntries() {
        return !complete && floor != null && !log.lastPosition().isAtLeast(floor);
    }

    int floorSourceId() {
        return floorSourceId;
    }

    /** Any sender may know a newer membership than the one on this replica's disk. */
    void addContact(int nodeId) {
        if (!complete && nodeId != state.nodeId) {
            contacts.add(nodeId);
        }
    }

    void setKnownVoters(List<Integer> voters) {
        if (!complete && state.replaceKnownVoters(voters)) {
            voters.forEach(this::addContact);
            startRound();
        }
    }

    void start(List<Integer> nodeIds) {
        requiredNodeIds = state.excludeLostNodes(nodeIds);
        requiredNodeIds.forEach(this::addContact);
        startRound();
    }

    /** Applies the rule again, for a new incarnation. */
    void restart() {
        complete = false;
        floor = null;
        state.latestMembership().listNodeIds().forEach(this::addContact);
        startRound();
    }

    private void startRound() {
        querying = true;
        createsGroup = false;
        replies.clear();
        startPass();
    }

    void tick() {
        if (complete) {
            return;
        }
        tickCount++;
        if (querying) {
            // Also to peers that have replied: one of them may have become the leader and can issue a barrier.
            sendQueries();
            if (floor == null && tickCount % WARNING_INTERVAL_TICKS == 0) {
                LOG.warn("{} cannot recover yet: of nodes {}, only {} have replied", state, contacts, replies.keySet());
            }
            // The permission to create the group can arrive after the last reply, and a sole member gets none.
            checkPass();
        } else if (tickCount % RaftTiming.MIN_ELECTION_TICKS == 0) {
            // The only copy of an uncommitted floor may have been lost since; a new round replaces the floor.
            startRound();
        }
    }

    void answerQuery(int senderId, RecoveryQuery query, @Nullable LogPosition barrier) {
        if (query.createsGroup() && log.lastIndex() == 0) {
            state.setExpectsEmptyLog(true);
            // This replica's own reply in the current pass has its log as missing.
            replies.computeIfPresent(state.nodeId, (_, own) -> createReply(own.query(), null));
        }
        if (state.isRecoveryRecordDurable()) {
            state.listener.send(senderId, createReply(query, barrier));
        } else {
            heldQueries.put(senderId, query);
        }
    }

    void answerHeldQueries() {
        heldQueries.forEach((senderId, query) -> state.listener.send(senderId, createReply(query, null)));
        heldQueries.clear();
    }

    void onReply(int senderId, RecoveryReply reply) {
        if (!querying || reply.query().incarnation() != state.incarnation) {
            return;
        }
        if (reply.barrier() != null && hasFencingMajority(senderId, reply)) {
            adoptFloor(reply.barrier().term(), reply.barrier(), senderId);
        } else if (reply.query().pass() == pass) {
            if (reply.membership() != null) {
                reply.membership().listNodeIds().forEach(this::addContact);
            }
            reply.knownVoters().forEach(this::addContact);
            replies.put(senderId, reply);
            checkPass();
        }
    }

    void checkFloor() {
        if (!complete
                && floor != null
                && log.durableIndex() >= log.baseIndex()
                && log.getPosition(log.durableIndex()).isAtLeast(floor)) {
            complete = true;
            requiredNodeIds = List.of();
            querying = false;
            log.markRepaired();
        }
    }

    /** Returns whether a majority of other voters stored this replica's token before any term after the leader's. */
    private boolean hasFencingMajority(int leaderId, RecoveryReply leaderReply) {
        List<Integer> voters =
                state.excludeLostNodes(requireNonNull(leaderReply.membership()).voters());
        return ReplicaState.isMajority(voters, voter -> {
            RecoveryReply reply = voter == leaderId ? leaderReply : replies.get(voter);
            return voter != state.nodeId && reply != null && reply.term() <= leaderReply.term();
        });
    }

    private void startPass() {
        pass++;
        previousPassReplies = replies;
        replies = new TreeMap<>();
        replies.put(state.nodeId, createReply(createQuery(), null));
        sendQueries();
        checkPass();
    }

    /**
     * A pass ends when every member has replied, by the membership of the best log among the replies. That includes
     * learners and outgoing voters, because either may be a candidate under a membership one change away.
     */
    private void checkPass() {
        Map.Entry<Integer, RecoveryReply> best = Collections.max(
                replies.entrySet(),
                Comparator.comparing(entry -> entry.getValue().lastPosition()));
        Membership membership = Objects.requireNonNullElse(best.getValue().membership(), state.knownMembership());
        List<Integer> memberIds = state.excludeLostNodes(membership.listNodeIds());
        boolean isEmpty = best.getValue().lastPosition().index() == 0;
        if (!replies.keySet().containsAll(memberIds)
                || !replies.keySet().containsAll(requiredNodeIds)
                || !haveKnownVotersReplied(state.nodeId)
                || !memberIds.stream().allMatch(this::haveKnownVotersReplied)
                || isMajorityDamaged(membership, isEmpty)) {
            return;
        }
        if (memberIds.stream().allMatch(this::hasRepliedTwiceFromOneIncarnation)) {
            long term = replies.values().stream()
                    .mapToLong(RecoveryReply::term)
                    .max()
                    .orElseThrow();
            adoptFloor(term, best.getValue().lastPosition(), best.getKey());
        } else {
            createsGroup = isEmpty;
            startPass();
        }
    }

    /**
     * A node that left the group and is rejoining has an empty log, which would confirm an obsolete membership from an
     * old disk. So the reply of a joining replica counts only together with a majority of the voters that it knows.
     */
    private boolean haveKnownVotersReplied(int nodeId) {
        List<Integer> voters =
                state.excludeLostNodes(requireNonNull(replies.get(nodeId)).knownVoters());
        return voters.isEmpty() || voters.contains(nodeId) || ReplicaState.isMajority(voters, replies::containsKey);
    }

    private boolean hasRepliedTwiceFromOneIncarnation(int nodeId) {
        RecoveryReply earlier = previousPassReplies.get(nodeId);
        return earlier != null
                && earlier.incarnation() == requireNonNull(replies.get(nodeId)).incarnation();
    }

    private boolean isMajorityDamaged(Membership membership, boolean areLogsEmpty) {
        boolean isNewGroup = areLogsEmpty && state.listener.mayCreateGroup();
        Set<Integer> damagedIds = Maps.filterValues(
                        replies, reply -> reply.logDamaged() || (reply.logMissing() && !isNewGroup))
                .keySet();
        boolean damaged = ReplicaState.isMajority(membership.voters(), damagedIds::contains);
        boolean awaitsCreation = areLogsEmpty
                && !state.listener.isGroupKnownToExist()
                && replies.values().stream().noneMatch(RecoveryReply::logDamaged);
        if (damaged && !awaitsCreation && !damageReported) {
            damageReported = true;
            LOG.error(
                    "{} refuses to recover: the logs of nodes {} are corrupt or missing, so acknowledged writes may be lost."
                            + " Restore a backup, or see --unsafe-accept-data-loss in docs/replication.md",
                    state,
                    damagedIds);
        }
        return damaged;
    }

    private void adoptFloor(long term, LogPosition position, int sourceId) {
        if (floor == null) {
            // Later rounds need no abstention, because this incarnation has not voted.
            long highestTerm = Math.max(Math.max(term, position.term()), state.term());
            log.saveHardState(new HardState(highestTerm, HardState.ABSTAINED));
        }
        floor = position;
        floorSourceId = sourceId;
        querying = false;
        checkFloor();
    }

    private void sendQueries() {
        RecoveryQuery query = createQuery();
        contacts.forEach(nodeId -> state.listener.send(nodeId, query));
    }

    private RecoveryQuery createQuery() {
        boolean barrierRequested = floor == null && tickCount >= RaftTiming.RECOVERY_RETRY_TICKS;
        return new RecoveryQuery(state.groupId, state.incarnation, pass, barrierRequested, createsGroup);
    }

    private RecoveryReply createReply(RecoveryQuery query, @Nullable LogPosition barrier) {
        return new RecoveryReply(
                state.groupId,
                query,
                state.incarnation,
                state.term(),
                log.lastPosition(),
                log.findMembership(log.lastIndex()),
                complete ? List.of() : state.knownMembership().voters(),
                log.isDamaged(),
                state.isLogMissing(),
                barrier);
    }
}
