package io.lockstep.controller.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Lists;
import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ControllerMessage;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.rpc.RpcEndpoint;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Finds cuts that cover every acknowledged write. A round has each shard's leader confirm its position with a quorum;
 * requests share a round only if they arrived before it started.
 */
final class FreshCutRounds {
    private static final long ROUND_TIMEOUT_NANOS = MILLISECONDS.toNanos(400);
    private static final int MAX_QUEUED_REQUESTS = 65_536;

    private final RpcEndpoint rpc;
    private final Draft draft;
    private final BitSet confirmedShards = new BitSet();
    private List<Consumer<Message>> queued = new ArrayList<>();
    private List<Consumer<Message>> running = List.of();
    private int pendingCallCount;

    FreshCutRounds(RpcEndpoint rpc, Draft draft) {
        this.rpc = rpc;
        this.draft = draft;
    }

    void addRequest(Consumer<Message> responder) {
        if (queued.size() >= MAX_QUEUED_REQUESTS) {
            responder.accept(new ControllerMessage.RetryLater("the overloaded controller"));
            return;
        }
        queued.add(responder);
        if (running.isEmpty()) {
            startRound();
        }
    }

    private void startRound() {
        running = queued;
        queued = new ArrayList<>();
        confirmedShards.clear();
        Set<Integer> leaderIds =
                new TreeSet<>(Lists.transform(draft.metadata().current().shards(), GroupPlacement::leaderId));
        leaderIds.remove(GroupPlacement.NO_LEADER);
        pendingCallCount = leaderIds.size() + 1;
        for (int nodeId : leaderIds) {
            Address feed = Service.CLUSTER_FEED.addressOn(nodeId);
            rpc.call(feed, new FeedMessage.ConfirmCommits(), ROUND_TIMEOUT_NANOS, this::onResponse, this::countDown);
        }
        countDown();
    }

    private void onResponse(Message response) {
        List<FeedMessage.Commit> commits = ((FeedMessage.GroupReport) response).commits();
        draft.recordCommits(commits);
        commits.forEach(commit -> confirmedShards.set(commit.shardId()));
        countDown();
    }

    private void countDown() {
        if (--pendingCallCount > 0) {
            return;
        }
        int missingShardId = confirmedShards.nextClearBit(0);
        Message response = missingShardId < draft.latestCut().shardCount()
                ? new ControllerMessage.RetryLater("the leader of shard " + missingShardId)
                : new ControllerMessage.Completed(draft.requireCoveringCut());
        List<Consumer<Message>> responders = running;
        draft.runAfterCommit(() -> responders.forEach(responder -> responder.accept(response)));
        running = List.of();
        if (!queued.isEmpty()) {
            startRound();
        }
    }
}
