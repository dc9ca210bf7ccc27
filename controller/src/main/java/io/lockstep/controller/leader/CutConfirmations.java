package io.lockstep.controller.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.lockstep.controller.leader.state.NodeTracker;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.controller.state.ControllerState;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ControllerMessage;
import io.lockstep.protocol.cluster.ReadFreshness;
import io.lockstep.runtime.Message;
import java.util.UUID;

/** Tells gateways the latest cut for their reads, and keeps the cluster's {@link ReadFreshness} true to what it has told them. */
final class CutConfirmations {
    private static final long RATE_WINDOW_NANOS = MILLISECONDS.toNanos(500);

    // A bound delays each write by more than it speeds up a read, so it is used only while reads dominate.
    private static final int MIN_READS_PER_WINDOW = 250;
    private static final int MIN_READS_PER_WRITE = 3;
    private static final int BOUND_RETENTION_WINDOW_COUNT = 4;

    /** Most views have applied a cut of this age, so that reads rarely wait for them. */
    private static final int CUT_INTERVALS_PER_BOUND = 4;

    private final UncommittedState uncommitted;
    private final ControllerState committed;
    private final NodeTracker nodes;
    private final LeaseTracker leases;
    private final FreshCutRounds freshCuts;

    private int targetBoundMillis;

    /** Since this time, no confirmation of any leader has had more than the target bound. */
    private long targetStartNanos;

    private long windowStartNanos;
    private long windowStartEntryCount;
    private long windowReadCount;
    private int remainingBoundWindowCount;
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
        windowStartNanos = targetStartNanos;
        windowStartEntryCount = uncommitted.latestCut().countEntries();
        remainingBoundWindowCount = targetBoundMillis > 0 ? BOUND_RETENTION_WINDOW_COUNT : 0;
    }

    /** The response may be sent only once a quorum has confirmed this leader. */
    Message createResponse(ControllerMessage.ConfirmCut request) {
        windowReadCount += request.readCount();
        ReadFreshness published = committed.metadata().settings().freshness();
        return published.coversAcknowledgedWrites() && getFreshness().coversAcknowledgedWrites()
                ? new ControllerMessage.ConfirmedCut(
                        committed.cuts().latestCut().number(), Math.min(targetBoundMillis, published.boundMillis()))
                : new ControllerMessage.RetryLater("read_consistency to become 'latest'");
    }

    /** Must run periodically, after {@link LeaseTracker#update}. */
    void update() {
        measureReadRate();
        updateBound();
        finishEnabling();
    }

    private void measureReadRate() {
        long nowNanos = uncommitted.loop().nowNanos();
        if (nowNanos - windowStartNanos < RATE_WINDOW_NANOS) {
            return;
        }
        long entryCount = uncommitted.latestCut().countEntries();
        boolean dominatesReads = windowReadCount
                >= Math.max(MIN_READS_PER_WINDOW, MIN_READS_PER_WRITE * (entryCount - windowStartEntryCount));
        remainingBoundWindowCount =
                dominatesReads ? BOUND_RETENTION_WINDOW_COUNT : Math.max(0, remainingBoundWindowCount - 1);
        windowStartNanos = nowNanos;
        windowStartEntryCount = entryCount;
        windowReadCount = 0;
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
        if (freshness.requestedBoundMillis() != ReadFreshness.AUTOMATIC_BOUND) {
            return freshness.requestedBoundMillis();
        }
        if (remainingBoundWindowCount == 0) {
            return 0;
        }
        ClusterMetadata metadata = committed.metadata();
        long boundNanos = Math.max(
                CUT_INTERVALS_PER_BOUND * metadata.getDefaultCutIntervalNanos(),
                ReadFreshness.CONFIRMATIONS_PER_BOUND
                        * ReadFreshness.computeMinConfirmationIntervalNanos(
                                metadata.nodes().size()));
        return Math.clamp(NANOSECONDS.toMillis(boundNanos), 1, ReadFreshness.MAX_BOUND_MILLIS);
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
