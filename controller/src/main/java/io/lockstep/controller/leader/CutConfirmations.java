package io.lockstep.controller.leader;

import io.lockstep.controller.leader.state.NodeTracker;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.controller.state.ControllerState;
import io.lockstep.protocol.cluster.ControllerMessage;
import io.lockstep.protocol.cluster.ReadFreshness;
import io.lockstep.runtime.Message;
import java.util.UUID;

/** Tells gateways the latest cut for their reads, and keeps the cluster's {@link ReadFreshness} true to what it has told them. */
final class CutConfirmations {
    private final UncommittedState uncommitted;
    private final ControllerState committed;
    private final NodeTracker nodes;
    private final LeaseTracker leases;
    private final FreshCutRounds freshCuts;
    private final StalenessBoundPolicy policy;

    private int targetBoundMillis;

    /** Since this time, no confirmation of any leader has had more than the target bound. */
    private long targetStartNanos;

    private boolean isFetchingFreshCut;

    CutConfirmations(
            UncommittedState uncommitted,
            ControllerState committed,
            NodeTracker nodes,
            LeaseTracker leases,
            FreshCutRounds freshCuts) {
        this.uncommitted = uncommitted;
        this.committed = committed;
        this.nodes = nodes;
        this.leases = leases;
        this.freshCuts = freshCuts;
        targetBoundMillis = getFreshness().boundMillis();
        targetStartNanos = uncommitted.loop().nowNanos();
        policy = new StalenessBoundPolicy(uncommitted);
    }

    /** The response may be sent only once a quorum has confirmed this leader. */
    Message createResponse(ControllerMessage.ConfirmCut request) {
        policy.recordRequest(request);
        ReadFreshness published = committed.metadata().settings().freshness();
        return published.coversAcknowledgedWrites() && getFreshness().coversAcknowledgedWrites()
                ? new ControllerMessage.ConfirmedCut(
                        committed.cuts().latestCut().number(), Math.min(targetBoundMillis, published.boundMillis()))
                : new ControllerMessage.RetryLater("read_consistency to become 'latest'");
    }

    /** Must run periodically, after {@link LeaseTracker#update}. */
    void update() {
        policy.update();
        updateBound();
        finishEnabling();
    }

    /** Commits must wait for a higher bound before it is used, and for the former one until its confirmations have expired. */
    private void updateBound() {
        ReadFreshness freshness = getFreshness();
        long nowNanos = uncommitted.loop().nowNanos();
        int boundMillis = chooseBoundMillis(freshness);
        if (boundMillis != targetBoundMillis) {
            targetBoundMillis = boundMillis;
            targetStartNanos = nowNanos;
        }
        boolean hasFormerBoundExpired = nowNanos - targetStartNanos > freshness.computeCommitWaitNanos();
        if (boundMillis > freshness.boundMillis() || (boundMillis < freshness.boundMillis() && hasFormerBoundExpired)) {
            uncommitted.metadata().setFreshness(freshness.withBound(boundMillis));
        }
    }

    private int chooseBoundMillis(ReadFreshness freshness) {
        if (!freshness.readsLatest()) {
            return 0;
        }
        return freshness.requestedBoundMillis() == ReadFreshness.AUTOMATIC_BOUND
                ? policy.getBoundMillis()
                : freshness.requestedBoundMillis();
    }

    /** Once every gateway with a lease delays its commits, one cut from all shards covers those that it did not delay. */
    private void finishEnabling() {
        long enablingCut = getFreshness().enablingCut();
        if (enablingCut == 0 || isFetchingFreshCut) {
            return;
        }
        if (!nodes.haveLiveNodesReached(enablingCut) || !leases.haveOtherLeasesExpired(enablingCut)) {
            return;
        }
        isFetchingFreshCut = true;
        freshCuts.addRequest(new UUID(0, enablingCut), response -> {
            isFetchingFreshCut = false;
            if (response instanceof ControllerMessage.Completed
                    && getFreshness().enablingCut() == enablingCut) {
                uncommitted.metadata().setFreshness(getFreshness().withEnablingCut(0));
            }
        });
    }

    private ReadFreshness getFreshness() {
        return uncommitted.metadata().getFreshness();
    }
}
