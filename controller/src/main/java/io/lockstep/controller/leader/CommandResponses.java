package io.lockstep.controller.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.controller.leader.state.NodeTracker;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.controller.state.ControllerRecord.Outcome;
import io.lockstep.protocol.cluster.ControllerMessage;
import io.lockstep.runtime.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Holds the response to a command until its outcome is committed and, for a schema change, effective everywhere. */
final class CommandResponses {
    /** Below the client's attempt timeout, so that it can tell a long build from an unreachable controller. */
    static final long MAX_HOLD_NANOS = MILLISECONDS.toNanos(400);

    private record Waiter(UUID requestId, Consumer<Message> responder, long deadlineNanos) {}

    private final List<Waiter> waiters = new ArrayList<>();
    private final UncommittedState uncommitted;
    private final NodeTracker nodes;
    private final LeaseTracker leases;

    CommandResponses(UncommittedState uncommitted, NodeTracker nodes, LeaseTracker leases) {
        this.uncommitted = uncommitted;
        this.nodes = nodes;
        this.leases = leases;
    }

    void addWaiter(UUID requestId, Consumer<Message> responder) {
        waiters.add(new Waiter(requestId, responder, uncommitted.loop().nowNanos() + MAX_HOLD_NANOS));
    }

    void sendReadyResponses() {
        waiters.removeIf(this::tryRespond);
    }

    private boolean tryRespond(Waiter waiter) {
        Outcome outcome = uncommitted.recordStore().find(Outcome.class, waiter.requestId());
        Message response = outcome != null
                ? findResponse(outcome)
                : uncommitted.history().isEvicted(waiter.requestId())
                        ? new ControllerMessage.Failed(ControllerMessage.OUTCOME_EVICTED)
                        : null;
        if (response != null) {
            uncommitted.runAfterCommit(() -> waiter.responder().accept(response));
            return true;
        }
        leases.requestSuspensions();
        if (uncommitted.loop().nowNanos() > waiter.deadlineNanos()) {
            waiter.responder()
                    .accept(
                            outcome == null
                                    ? ControllerMessage.BUILD_RUNNING
                                    : new ControllerMessage.RetryLater(describeWait()));
            return true;
        }
        return false;
    }

    private String describeWait() {
        String reason = "every shard, every live node and half of the shard nodes to adopt the schema change";
        List<Integer> outdatedNodeIds = leases.listOutdatedNodeIds();
        return outdatedNodeIds.isEmpty() ? reason : reason + "; start, replace or remove the nodes " + outdatedNodeIds;
    }

    private @Nullable Message findResponse(Outcome outcome) {
        if (outcome.error() != null) {
            return new ControllerMessage.Failed(outcome.error());
        }
        if (outcome.shardCatalogVersion() == null) {
            return new ControllerMessage.Completed(outcome.value());
        }
        boolean effective = uncommitted.haveAllShardsReached(outcome.shardCatalogVersion())
                && nodes.haveLiveNodesReached(outcome.value())
                && leases.haveOtherLeasesExpired(outcome.value());
        return effective
                ? new ControllerMessage.Completed(Math.max(outcome.value(), uncommitted.requireCoveringCut()))
                : null;
    }
}
