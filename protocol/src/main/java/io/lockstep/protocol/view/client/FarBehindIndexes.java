package io.lockstep.protocol.view.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.protocol.view.LagPolicy;
import io.lockstep.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** The partitions whose replicas have all just told one event loop that they are far behind. See {@link LagPolicy}. */
final class FarBehindIndexes {
    /** For this long a refusal costs no message. */
    private static final long VALIDITY_NANOS = MILLISECONDS.toNanos(250);

    private record Partition(long dataflowId, int index) {}

    private record Refusal(long cut, long maxLagNanos, long expiryNanos) {}

    private final EventLoop loop;
    private final Set<Long> awaitedDataflowIds;
    private final Map<Partition, Refusal> refusals = new HashMap<>();

    /** All loops of the node share {@code awaitedDataflowIds}. */
    FarBehindIndexes(EventLoop loop, Set<Long> awaitedDataflowIds) {
        this.loop = loop;
        this.awaitedDataflowIds = awaitedDataflowIds;
    }

    void recordRefusal(ViewQuery query, long maxLagNanos) {
        refusals.put(
                getPartition(query), new Refusal(query.request().cut(), maxLagNanos, loop.nowNanos() + VALIDITY_NANOS));
    }

    /** Returns whether the replicas have refused a read that needed no later cut and tolerated as much lag. */
    boolean hasRefused(ViewQuery query, long maxLagNanos) {
        if (refusals.isEmpty()) {
            return false;
        }
        long nowNanos = loop.nowNanos();
        refusals.values().removeIf(refusal -> refusal.expiryNanos - nowNanos <= 0);
        Refusal refusal = refusals.get(getPartition(query));
        return refusal != null && refusal.cut <= query.request().cut() && refusal.maxLagNanos >= maxLagNanos;
    }

    /** Returns whether the caller has become the node's one read that waits for the index. It must then call {@link #endWait}. */
    boolean tryStartWait(long dataflowId) {
        return awaitedDataflowIds.add(dataflowId);
    }

    void endWait(long dataflowId) {
        awaitedDataflowIds.remove(dataflowId);
    }

    private static Partition getPartition(ViewQuery query) {
        return new Partition(query.dataflowId(), query.request().partition());
    }
}
