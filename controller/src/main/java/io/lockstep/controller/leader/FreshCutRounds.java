package io.lockstep.controller.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Longs;
import io.lockstep.controller.feed.CommitList;
import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ControllerMessage;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.rpc.RpcEndpoint;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds cuts that cover every acknowledged write. A round asks the shard leaders to confirm their positions with a quorum.
 * A request needs one confirmation for each shard, from any round that started after the request first arrived.
 */
final class FreshCutRounds {
    /** The next round starts after this long even if the current one lacks confirmations. */
    private static final long ROUND_RETRY_NANOS = MILLISECONDS.toNanos(100);

    private static final long CONFIRMATION_TIMEOUT_NANOS = SECONDS.toNanos(10);
    private static final int MAX_REQUEST_COUNT = 65_536;

    private record Waiter(UUID requestId, long firstRound, long deadlineNanos, Consumer<Message> responder) {}

    private final RpcEndpoint rpc;
    private final UncommittedState uncommitted;
    private final long[] confirmedRoundsByShard;
    private final List<Waiter> waiters = new ArrayList<>();

    /** Lets a request that was told to retry keep its confirmations. */
    private final LinkedHashMap<UUID, Long> firstRoundsByRequestId = new LinkedHashMap<>();

    /** Set while a round runs. */
    private @Nullable Cancellable retryTimer;

    private long startedRound;
    private long requestedRound;

    /** The latest round for which every shard has confirmed, in it or in a later one. */
    private long confirmedRound;

    FreshCutRounds(RpcEndpoint rpc, UncommittedState uncommitted) {
        this.rpc = rpc;
        this.uncommitted = uncommitted;
        this.confirmedRoundsByShard = new long[uncommitted.latestCut().shardCount()];
    }

    void addRequest(UUID requestId, Consumer<Message> responder) {
        if (waiters.size() >= MAX_REQUEST_COUNT) {
            responder.accept(new ControllerMessage.RetryLater("the overloaded controller"));
            return;
        }
        long firstRound = Objects.requireNonNullElse(firstRoundsByRequestId.remove(requestId), startedRound + 1);
        waiters.add(new Waiter(
                requestId, firstRound, uncommitted.loop().nowNanos() + CommandResponses.MAX_HOLD_NANOS, responder));
        requestedRound = Math.max(requestedRound, firstRound);
        if (firstRound <= confirmedRound) {
            answerConfirmedRequests();
        } else if (retryTimer == null) {
            startRound();
        }
    }

    /** Tells the clients that have waited long which shard is missing, before their own attempts time out. */
    void answerExpiredRequests() {
        long nowNanos = uncommitted.loop().nowNanos();
        for (Waiter waiter : removeWaiters(candidate -> nowNanos - candidate.deadlineNanos() > 0)) {
            firstRoundsByRequestId.put(waiter.requestId(), waiter.firstRound());
            if (firstRoundsByRequestId.size() > MAX_REQUEST_COUNT) {
                firstRoundsByRequestId.pollFirstEntry();
            }
            String reason = waiter.firstRound() <= confirmedRound
                    ? "the controller to commit a cut"
                    : "the leader of shard " + Longs.indexOf(confirmedRoundsByShard, confirmedRound);
            waiter.responder().accept(new ControllerMessage.RetryLater(reason));
        }
    }

    /** Sends the waiting clients to the next controller leader. */
    void close() {
        removeWaiters(_ -> true).forEach(waiter -> waiter.responder().accept(ControllerMessage.NOT_LEADER));
    }

    /** Without a new request, this repeats the last round for the shards that have not confirmed. */
    private void startRound() {
        long round = requestedRound;
        startedRound = round;
        Set<Integer> leaderIds = new TreeSet<>();
        for (GroupPlacement shard : uncommitted.metadata().current().shards()) {
            if (confirmedRoundsByShard[shard.groupId()] < requestedRound
                    && shard.leaderId() != GroupPlacement.NO_LEADER) {
                leaderIds.add(shard.leaderId());
            }
        }
        for (int nodeId : leaderIds) {
            rpc.call(
                    Service.CLUSTER_FEED.addressOn(nodeId),
                    new FeedMessage.ConfirmCommits(),
                    CONFIRMATION_TIMEOUT_NANOS,
                    response -> onConfirmed(round, ((FeedMessage.GroupReport) response).commits()),
                    () -> {});
        }
        retryTimer = uncommitted.loop().schedule(ROUND_RETRY_NANOS, this::endRound);
    }

    private void endRound() {
        if (retryTimer != null) {
            retryTimer.cancel();
            retryTimer = null;
        }
        if (waiters.stream().anyMatch(waiter -> waiter.firstRound() > confirmedRound)) {
            startRound();
        }
    }

    private void onConfirmed(long round, CommitList commits) {
        uncommitted.recordCommits(commits);
        commits.forEach(commit ->
                confirmedRoundsByShard[commit.shardId()] = Math.max(confirmedRoundsByShard[commit.shardId()], round));
        if (Longs.min(confirmedRoundsByShard) > confirmedRound) {
            confirmedRound = Longs.min(confirmedRoundsByShard);
            answerConfirmedRequests();
            if (confirmedRound == startedRound) {
                endRound();
            }
        }
    }

    private void answerConfirmedRequests() {
        long round = confirmedRound;
        Message response = new ControllerMessage.Completed(uncommitted.requireCoveringCut());
        uncommitted.runAfterCommit(() -> removeWaiters(waiter -> waiter.firstRound() <= round)
                .forEach(waiter -> waiter.responder().accept(response)));
    }

    private List<Waiter> removeWaiters(Predicate<Waiter> condition) {
        List<Waiter> removed = waiters.stream().filter(condition).toList();
        waiters.removeIf(condition);
        return removed;
    }
}
