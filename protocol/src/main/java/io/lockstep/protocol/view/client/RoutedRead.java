package io.lockstep.protocol.view.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.MergedCuts;
import io.lockstep.protocol.cluster.ReplicaFailures;
import io.lockstep.protocol.cluster.ViewBacklog;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.view.LagPolicy;
import io.lockstep.protocol.view.Page;
import io.lockstep.protocol.view.ViewMessage;
import io.lockstep.protocol.view.ViewMessage.Reason;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.async.TimeoutQueue;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import org.jspecify.annotations.Nullable;

/**
 * One asynchronous read. It asks the replicas in rounds, moving to the next one when a replica declines or is slow, and
 * takes the first answer.
 */
final class RoutedRead extends TimeoutQueue.Entry implements Cancellable, ReplicaLink.Caller {
    /** Bounds the delay that a lost message causes. */
    private static final long MAX_REPLICA_WAIT_NANOS = MILLISECONDS.toNanos(500);

    private static final long ROUND_DELAY_NANOS = MILLISECONDS.toNanos(20);
    /** The timeout limits the wait for a cut. The network and the disk get this much longer. */
    private static final long GRACE_NANOS = SECONDS.toNanos(1);

    private final ReplicaRouter router;
    private final ViewQuery query;
    private final long timeoutNanos;
    private final LoopFuture<Page> result = new LoopFuture<>();
    private final long startNanos;
    private final Int2ObjectMap<Cancellable> callsByNodeId = new Int2ObjectArrayMap<>();
    private final Int2ObjectMap<Reason> roundReasons = new Int2ObjectArrayMap<>();

    /** The replica that has last reported work on a wide or costly row. While its call lasts, the read waits for it alone. */
    private @Nullable Integer workingNodeId;

    private LagPolicy lagPolicy;
    private boolean isWaitingAlone;
    private boolean isBetweenRounds;
    private boolean acceptsLag;
    private boolean hasBehindReplica;
    private boolean countsAsForwarded;

    private RoutedRead(ReplicaRouter router, ViewQuery query, long timeoutNanos, LagPolicy lagPolicy) {
        this.router = router;
        this.query = query;
        this.timeoutNanos = timeoutNanos;
        this.lagPolicy = lagPolicy;

        startNanos = router.loop.nowNanos();
        acceptsLag = router.acceptsLag(query.dataflowId());
    }

    static LoopFuture<Page> start(ReplicaRouter router, ViewQuery query, long timeoutNanos, LagPolicy lagPolicy) {
        var read = new RoutedRead(router, query, timeoutNanos, lagPolicy);
        Dataflow dataflow = read.findDataflow();
        if (dataflow != null && router.isForwarded(dataflow, query.request())) {
            read.countsAsForwarded = true;
            router.addForwardedReads(1);
        }
        if (dataflow == null || read.exceedsTimeout() || read.isKnownFarBehind() || !read.trySend(dataflow)) {
            router.timeouts.add(read, 0);
        }
        read.result.setOperation(read);
        return read.result;
    }

    @Override
    public void cancel() {
        if (countsAsForwarded) {
            countsAsForwarded = false;
            router.addForwardedReads(-1);
        }
        if (isWaitingAlone) {
            isWaitingAlone = false;
            router.farBehind.endWait(query.dataflowId());
        }
        router.timeouts.remove(this);
        callsByNodeId.values().forEach(Cancellable::cancel);
    }

    private @Nullable Dataflow findDataflow() {
        return router.cluster.metadata().dataflows().get(query.dataflowId());
    }

    private long getRemainingNanos() {
        return timeoutNanos - (router.loop.nowNanos() - startNanos);
    }

    /**
     * Returns whether a fan-out will outlast the timeout. Waiting for it would only occupy the client's connection. The
     * estimate says nothing about a read that can wait for the rebuild which may overtake a slow step.
     */
    private boolean exceedsTimeout() {
        long delayMillis = estimateDelayMillis();
        return delayMillis > 0
                && timeoutNanos <= SECONDS.toNanos(ReplicaFailures.SLOW_STEP_SECONDS)
                && MILLISECONDS.toNanos(delayMillis) > getRemainingNanos()
                && router.cluster.isConnected();
    }

    private long getMaxLagNanos() {
        return lagPolicy == LagPolicy.WAIT ? Long.MAX_VALUE : Math.max(timeoutNanos, LagPolicy.MIN_FAR_LAG_NANOS);
    }

    private boolean isKnownFarBehind() {
        return router.farBehind.hasRefused(query, getMaxLagNanos());
    }

    /** Returns whether the read may wait although its index is far behind. A fan-out that will end in time is worth waiting for. */
    private boolean tryStartLongWait() {
        if (lagPolicy != LagPolicy.WAIT_ALONE) {
            return false;
        }
        isWaitingAlone = router.farBehind.tryStartWait(query.dataflowId());
        if (!isWaitingAlone && estimateDelayMillis() == 0) {
            return false;
        }
        lagPolicy = LagPolicy.WAIT;
        roundReasons.values().removeIf(reason -> reason == Reason.FAR_BEHIND);
        return true;
    }

    private long estimateDelayMillis() {
        ViewBacklog backlog = router.cluster.viewBacklog();
        if (backlog.fanOuts().isEmpty()) {
            return 0;
        }
        MergedCuts mergedCuts = router.cluster.metadata().getMergedCuts(query.dataflowId());
        return backlog.estimateDelayMillis(
                query.dataflowId(), mergedCuts.roundUp(query.request().cut()));
    }

    @Override
    protected void onTimeout() {
        if (isBetweenRounds) {
            roundReasons.values().removeIf(reason -> reason != Reason.EXPIRED);
        }
        advance();
    }

    private void advance() {
        router.timeouts.remove(this);
        isBetweenRounds = false;
        Dataflow dataflow = findDataflow();
        if (dataflow == null || roundReasons.containsValue(Reason.RETIRED)) {
            fail(ShardResult.STALE_PLAN);
            return;
        }
        if (workingNodeId != null && callsByNodeId.containsKey(workingNodeId.intValue())) {
            return;
        }
        if (exceedsTimeout()) {
            fail(ReadErrors.createFanOutRefusal(dataflow.definition().relationName(), estimateDelayMillis()));
        } else if (getRemainingNanos() <= (hasBehindReplica ? 0 : -GRACE_NANOS)
                || (!roundReasons.isEmpty() && hasExceededLimit())) {
            fail(createError(hasBehindReplica ? Reason.BEHIND : Reason.UNAVAILABLE, dataflow));
        } else if (isKnownFarBehind() && !tryStartLongWait()) {
            fail(createError(Reason.FAR_BEHIND, dataflow));
        } else if (!trySend(dataflow)) {
            finishRound(dataflow);
        }
    }

    private boolean trySend(Dataflow dataflow) {
        long nowNanos = router.loop.nowNanos();
        ReplicaLink link =
                router.chooseLink(dataflow.viewNodeIds().get(query.request().partition()), this::isExcluded, nowNanos);
        if (link == null) {
            return false;
        }
        long waitNanos = Math.clamp(timeoutNanos - (nowNanos - startNanos), 0, MAX_REPLICA_WAIT_NANOS);
        var read = new ViewMessage.Read(
                query.shape(), query.request(), query.preference(), waitNanos, acceptsLag, getMaxLagNanos());
        callsByNodeId.put(link.nodeId, link.call(read, this));
        router.timeouts.add(this, router.getHedgeDelayNanos(link, query.request(), callsByNodeId.size()));
        return true;
    }

    /** A read that is about to be refused does not first wait for a node that is down. */
    private boolean isExcluded(int nodeId) {
        return callsByNodeId.containsKey(nodeId)
                || roundReasons.containsKey(nodeId)
                || (roundReasons.containsValue(Reason.FAR_BEHIND)
                        && !router.cluster.metadata().isLive(nodeId));
    }

    private void finishRound(Dataflow dataflow) {
        boolean isAwaitingLiveNode = callsByNodeId.keySet().intStream().anyMatch(router.cluster.metadata()::isLive);
        if (!acceptsLag && roundReasons.values().removeIf(reason -> reason == Reason.LAGGING)) {
            acceptsLag = true;
            router.acceptLag(query.dataflowId());
            advance();
        } else if (!isAwaitingLiveNode && roundReasons.containsValue(Reason.OVERLOADED)) {
            fail(createError(Reason.OVERLOADED, dataflow));
        } else if (!isAwaitingLiveNode
                && roundReasons.containsValue(Reason.EXPIRED)
                && !roundReasons.containsValue(Reason.BEHIND)) {
            fail(createError(Reason.EXPIRED, dataflow));
        } else if (!isAwaitingLiveNode
                && lagPolicy != LagPolicy.WAIT
                && roundReasons.containsValue(Reason.FAR_BEHIND)
                && !roundReasons.containsValue(Reason.BEHIND)) {
            router.farBehind.recordRefusal(query, getMaxLagNanos());
            advance();
        } else {
            isBetweenRounds = true;
            router.timeouts.add(this, ROUND_DELAY_NANOS);
        }
    }

    @Override
    public void onKeepAlive(int nodeId) {
        workingNodeId = nodeId;
    }

    @Override
    public void onResponse(int nodeId, Message response) {
        switch (response) {
            case ViewMessage.Rows(Page page, boolean _, long stableCut, boolean hasLaggingIndex) -> {
                router.recordResponse(startNanos, stableCut, hasLaggingIndex);
                cancel();
                result.complete(page);
            }
            case ViewMessage.Failed(SqlError error)
            when error.equals(MergedCuts.SKIPPED_CUT_ERROR) -> onDeclined(nodeId, Reason.BEHIND);
            case ViewMessage.Failed(SqlError error) -> fail(error);
            case ViewMessage.Declined(Reason reason) -> onDeclined(nodeId, reason);
            default -> throw new IllegalStateException("unexpected response to a view read: " + response);
        }
    }

    private void onDeclined(int nodeId, Reason reason) {
        callsByNodeId.remove(nodeId);
        roundReasons.put(nodeId, reason);
        hasBehindReplica |= reason == Reason.BEHIND || reason == Reason.FAR_BEHIND;
        advance();
    }

    private void fail(SqlError error) {
        cancel();
        result.completeExceptionally(new SqlException(error));
    }

    private SqlError createError(Reason reason, Dataflow dataflow) {
        String subject = "partition " + query.request().partition() + " of view \""
                + dataflow.definition().relationName() + "\"";
        SqlError error = ReadErrors.create(reason, subject, query.request().cut());
        SqlError failure = findFailure();
        return failure == null
                ? error
                : ReadErrors.addCause(error, dataflow.definition().relationName(), failure);
    }

    private boolean hasExceededLimit() {
        SqlError failure = findFailure();
        return failure != null && ReplicaFailures.isLimitExceeded(failure);
    }

    private @Nullable SqlError findFailure() {
        return router.cluster.viewBacklog().failures().get(query.dataflowId());
    }
}
