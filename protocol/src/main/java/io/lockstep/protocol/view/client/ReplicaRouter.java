package io.lockstep.protocol.view.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.async.TimeoutQueue;
import io.lockstep.runtime.rpc.RpcEndpoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** What the reads of one event loop have learned about the health and speed of view nodes. */
final class ReplicaRouter {
    private static final long PENALTY_NANOS = SECONDS.toNanos(1);
    private static final long UNAVAILABLE_NANOS = SECONDS.toNanos(10);

    /** Lag is usually common to all replicas, so a search of all would add to an overload and find nothing. */
    private static final int MAX_REMOTE_CANDIDATES = 3;

    private static final long MIN_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(5);
    private static final long MAX_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(200);
    /** A local replica that cannot answer at once usually waits for a cut that no other replica has either. */
    private static final long LOCAL_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(150);

    private static final int HEDGE_LATENCY_FACTOR = 4;
    private static final int LATENCY_SMOOTHING = 64;

    /** Slow answers to fewer reads come from a pause, cold code or distance, and not from this loop's own load. */
    private static final int OVERLOAD_READ_COUNT = 1024;

    private static final long OVERLOAD_LATENCY_NANOS = MILLISECONDS.toNanos(50);

    final RpcEndpoint rpc;
    final ClusterView cluster;
    final EventLoop loop;
    final TimeoutQueue timeouts;
    private final int localNodeId;
    private final Map<Integer, Long> nodePenaltyDeadlines = new HashMap<>();
    private final Map<Integer, Long> nodeUnavailableDeadlines = new HashMap<>();
    private final Map<Long, Long> lagAcceptanceDeadlines = new HashMap<>();
    private long averageLatencyNanos;
    private int forwardedReadCount;

    ReplicaRouter(RpcEndpoint rpc, ClusterView cluster) {
        this.rpc = rpc;
        this.cluster = cluster;
        loop = rpc.endpoint().loop();
        timeouts = new TimeoutQueue(loop);
        localNodeId = rpc.endpoint().address().nodeId();
    }

    /** Returns the best candidate among {@code nodeIds} that is not excluded: this node, or else a healthy one. */
    @Nullable
    Integer chooseNode(List<Integer> nodeIds, IntPredicate isExcluded) {
        Integer best = null;
        for (Integer nodeId : listCandidates(nodeIds)) {
            if (!isExcluded.test(nodeId) && (best == null || getRank(nodeId) < getRank(best))) {
                best = nodeId;
            }
        }
        return best;
    }

    /**
     * Returns the replicas among {@code nodeIds} that this loop reads. They are always the same few, because every
     * further peer costs it a TLS handshake and separate packets.
     */
    List<Integer> listCandidates(List<Integer> nodeIds) {
        List<Integer> candidates = new ArrayList<>();
        int start = localNodeId + rpc.endpoint().address().lane();
        int usableCount = 0;
        for (int i = 0; i < nodeIds.size(); i++) {
            Integer nodeId = nodeIds.get(Math.floorMod(start + i, nodeIds.size()));
            if (nodeId == localNodeId) {
                candidates.add(nodeId);
            } else if (usableCount < MAX_REMOTE_CANDIDATES) {
                candidates.add(nodeId);
                usableCount += isUsable(nodeId) ? 1 : 0;
            }
        }
        return candidates;
    }

    private boolean isUsable(int nodeId) {
        return cluster.metadata().isResponsive(nodeId) && !isInFuture(nodeUnavailableDeadlines.get(nodeId));
    }

    /** The delay grows with {@code pendingCallCount}, so that a late cut does not draw requests to every replica. */
    long getHedgeDelayNanos(int nodeId, int pendingCallCount) {
        long baseNanos = Math.max(HEDGE_LATENCY_FACTOR * averageLatencyNanos, MIN_HEDGE_DELAY_NANOS);
        return nodeId == localNodeId
                ? LOCAL_HEDGE_DELAY_NANOS
                : Math.min(baseNanos * pendingCallCount * pendingCallCount, MAX_HEDGE_DELAY_NANOS);
    }

    void recordLatency(long latencyNanos) {
        averageLatencyNanos += (latencyNanos - averageLatencyNanos) / LATENCY_SMOOTHING;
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

    void penalize(int nodeId) {
        nodePenaltyDeadlines.put(nodeId, loop.nowNanos() + PENALTY_NANOS);
    }

    /** Makes one more replica a candidate, because {@code nodeId} is unreachable or has no data. */
    void recordUnavailable(int nodeId) {
        nodeUnavailableDeadlines.put(nodeId, loop.nowNanos() + UNAVAILABLE_NANOS);
    }

    /** Records that no replica of a dataflow is up to date, so that reads stop searching for one for a while. */
    void acceptLag(long dataflowId) {
        lagAcceptanceDeadlines.values().removeIf(deadline -> !isInFuture(deadline));
        lagAcceptanceDeadlines.putIfAbsent(dataflowId, loop.nowNanos() + PENALTY_NANOS);
    }

    boolean acceptsLag(long dataflowId) {
        return isInFuture(lagAcceptanceDeadlines.get(dataflowId));
    }

    private int getRank(int nodeId) {
        if (nodeId == localNodeId) {
            return 0;
        }
        ClusterNode node = cluster.metadata().nodes().get(nodeId);
        if (node == null || !node.isLive()) {
            return 3;
        }
        return !node.isResponsive() || isInFuture(nodePenaltyDeadlines.get(nodeId)) ? 2 : 1;
    }

    private boolean isInFuture(@Nullable Long deadlineNanos) {
        return deadlineNanos != null && deadlineNanos - loop.nowNanos() > 0;
    }
}
