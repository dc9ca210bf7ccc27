package io.lockstep.protocol.view.client;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.PeerHealth;
import io.lockstep.runtime.async.TimeoutQueue;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.runtime.rpc.SharedCallQueues;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** What the reads of one event loop have learned about the health and speed of view nodes. */
final class ReplicaRouter {
    private static final long LAG_ACCEPTANCE_NANOS = SECONDS.toNanos(1);

    /** Lag is usually common to all replicas, so a search of all would add to an overload and find nothing. */
    private static final int MAX_REMOTE_CANDIDATES = 3;

    private static final long MIN_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(3);
    private static final long MAX_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(200);
    /** A local replica that cannot answer at once usually waits for a cut that no other replica has either. */
    private static final long LOCAL_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(150);

    private static final int HEDGE_LATENCY_FACTOR = 2;

    /** A loop keeps to its replica while that takes at most twice as long as the fastest, and this much more. */
    private static final long LATENCY_TOLERANCE_NANOS = MICROSECONDS.toNanos(500);

    private static final int LATENCY_SMOOTHING = 64;
    private static final int LAG_MEMORY_RESPONSE_COUNT = 64;

    /** Slow answers to fewer reads come from a pause, cold code or distance, and not from this loop's own load. */
    private static final int OVERLOAD_READ_COUNT = 1024;

    private static final long OVERLOAD_LATENCY_NANOS = MILLISECONDS.toNanos(50);

    /** An older report would delay the visibility of writes. */
    private static final long STABLE_CUT_VALIDITY_NANOS = MILLISECONDS.toNanos(20);

    /** A replica that has just caught up may report a cut that the others are about to discard. */
    private static final long MAX_STABLE_CUT_AGE_MICROS = MILLISECONDS.toMicros(300);

    final RpcEndpoint rpc;
    final ClusterView cluster;
    final EventLoop loop;
    final TimeoutQueue timeouts;
    final FarBehindIndexes farBehind;
    private final PeerHealth peerHealth;
    private final SharedCallQueues queues;
    private final int localNodeId;
    private final Int2ObjectMap<ReplicaLink> linksByNodeId = new Int2ObjectOpenHashMap<>();
    private final Map<Long, Long> lagAcceptanceDeadlines = new HashMap<>();
    private long averageLatencyNanos;
    private int forwardedReadCount;
    private int remainingLaggingResponseCount;
    private long stableCut;
    private long stableCutExpiryNanos;

    ReplicaRouter(RpcEndpoint rpc, ClusterView cluster, PeerHealth peerHealth, RoutingViewClient.NodeState nodeState) {
        this.peerHealth = peerHealth;
        this.rpc = rpc;
        this.queues = nodeState.queues;
        this.cluster = cluster;
        loop = rpc.endpoint().loop();
        timeouts = new TimeoutQueue(loop);
        farBehind = new FarBehindIndexes(loop, nodeState.awaitedDataflowIds);
        localNodeId = rpc.endpoint().address().nodeId();
    }

    /** Returns the best candidate among {@code nodeIds} that is not excluded: this node, or else a healthy and fast one. */
    @Nullable
    ReplicaLink chooseLink(List<Integer> nodeIds, IntPredicate isExcluded, long nowNanos) {
        ReplicaLink best = null;
        int bestRank = Integer.MAX_VALUE;
        for (ReplicaLink link : listCandidates(nodeIds, nowNanos)) {
            int rank = isExcluded.test(link.nodeId) ? Integer.MAX_VALUE : getRank(link, nowNanos);
            if (rank < bestRank || (best != null && rank == bestRank && isMuchFaster(link, best, nowNanos))) {
                best = link;
                bestRank = rank;
            }
        }
        return best;
    }

    private static boolean isMuchFaster(ReplicaLink link, ReplicaLink other, long nowNanos) {
        return 2 * link.estimateLatencyNanos(nowNanos) + LATENCY_TOLERANCE_NANOS < other.estimateLatencyNanos(nowNanos);
    }

    /**
     * Returns the replicas among {@code nodeIds} that this node reads. They are always the same few, because every
     * further peer costs it a TLS handshake and separate packets.
     */
    List<ReplicaLink> listCandidates(List<Integer> nodeIds, long nowNanos) {
        List<ReplicaLink> candidates = new ArrayList<>(MAX_REMOTE_CANDIDATES + 1);
        int usableCount = 0;
        for (int i = 0; i < nodeIds.size(); i++) {
            int nodeId = nodeIds.get(Math.floorMod(localNodeId + i, nodeIds.size()));
            if (nodeId == localNodeId || usableCount < MAX_REMOTE_CANDIDATES) {
                ReplicaLink link = getLink(nodeId);
                candidates.add(link);
                boolean isUsable = cluster.metadata().isResponsive(nodeId) && !link.isUnavailable(nowNanos);
                usableCount += isUsable && !link.isLocal() ? 1 : 0;
            }
        }
        return candidates;
    }

    private ReplicaLink getLink(int nodeId) {
        ReplicaLink link = linksByNodeId.get(nodeId);
        if (link == null) {
            link = new ReplicaLink(rpc, nodeId, queues);
            linksByNodeId.put(nodeId, link);
        }
        return link;
    }

    /** The delay grows with {@code pendingCallCount}, so that a late cut does not draw requests to every replica. */
    long getHedgeDelayNanos(ReplicaLink link, ReadRequest request, int pendingCallCount) {
        long baseNanos = Math.max(HEDGE_LATENCY_FACTOR * averageLatencyNanos, MIN_HEDGE_DELAY_NANOS);
        return link.isLocal() && !isStableElsewhere(request)
                ? LOCAL_HEDGE_DELAY_NANOS
                : Math.min(baseNanos * pendingCallCount * pendingCallCount, MAX_HEDGE_DELAY_NANOS);
    }

    /** Returns whether the other replicas almost certainly have the cut of {@code request}, so that it need not wait for the local one. */
    boolean isStableElsewhere(ReadRequest request) {
        return stableCut > 0 && request.cut() <= stableCut;
    }

    void recordResponse(long startNanos, long reportedStableCut, boolean hasLaggingIndex) {
        long nowNanos = loop.nowNanos();
        remainingLaggingResponseCount =
                hasLaggingIndex ? LAG_MEMORY_RESPONSE_COUNT : Math.max(0, remainingLaggingResponseCount - 1);
        averageLatencyNanos += (nowNanos - startNanos - averageLatencyNanos) / LATENCY_SMOOTHING;
        if (reportedStableCut >= stableCut) {
            stableCut = reportedStableCut;
            stableCutExpiryNanos = nowNanos + STABLE_CUT_VALIDITY_NANOS;
        }
    }

    /** See {@link io.lockstep.protocol.view.ViewClient#getPreferredCut}. */
    long getPreferredCut() {
        Cut next = stableCut > 0 && stableCutExpiryNanos - loop.nowNanos() > 0 ? cluster.findCut(stableCut + 1) : null;
        return next != null && loop.wallClockMicros() - next.timeMicros() < MAX_STABLE_CUT_AGE_MICROS
                ? stableCut
                : cluster.latestCut().number();
    }

    /** Returns whether a recent response has reported {@link io.lockstep.protocol.view.ViewMessage.Rows#hasLaggingIndex}. */
    boolean hasLaggingIndex() {
        return remainingLaggingResponseCount > 0;
    }

    /** Counts the running reads of partitions that have no replica on this node. */
    void addForwardedReads(int count) {
        forwardedReadCount += count;
    }

    /**
     * Returns whether {@code request} would queue in a peer connection, where it also delays writes and replication. A
     * read at an exact cut continues work that was already admitted.
     */
    boolean shouldRefuse(long dataflowId, ReadRequest request) {
        if (forwardedReadCount < OVERLOAD_READ_COUNT
                || averageLatencyNanos < OVERLOAD_LATENCY_NANOS
                || request.isExactCut()) {
            return false;
        }
        Dataflow dataflow = cluster.metadata().dataflows().get(dataflowId);
        return dataflow != null && isForwarded(dataflow, request);
    }

    boolean isForwarded(Dataflow dataflow, ReadRequest request) {
        return !dataflow.viewNodeIds().get(request.partition()).contains(localNodeId);
    }

    /** Records that no replica of a dataflow is up to date, so that reads stop searching for one for a while. */
    void acceptLag(long dataflowId) {
        lagAcceptanceDeadlines.values().removeIf(deadline -> !isInFuture(deadline));
        lagAcceptanceDeadlines.putIfAbsent(dataflowId, loop.nowNanos() + LAG_ACCEPTANCE_NANOS);
    }

    boolean acceptsLag(long dataflowId) {
        return !lagAcceptanceDeadlines.isEmpty() && isInFuture(lagAcceptanceDeadlines.get(dataflowId));
    }

    private int getRank(ReplicaLink link, long nowNanos) {
        if (link.isLocal()) {
            return 0;
        }
        ClusterNode node = cluster.metadata().nodes().get(link.nodeId);
        if (node == null
                || !node.isLive()
                || peerHealth
                        .assessPeer(link.nodeId, link.getSilenceNanos(nowNanos))
                        .isSilent()) {
            return 3;
        }
        return !node.isResponsive() || link.isPenalized(nowNanos) ? 2 : 1;
    }

    private boolean isInFuture(@Nullable Long deadlineNanos) {
        return deadlineNanos != null && deadlineNanos - loop.nowNanos() > 0;
    }
}
