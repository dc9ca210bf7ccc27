package io.lockstep.protocol.stream;

import io.lockstep.protocol.cluster.ClusterView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Chooses among the replicas of a producer partition, alike for all subscriptions of one subscriber, so that their
 * frames keep sharing a message. It avoids a replica that is not responsive or that lags behind another.
 */
final class ProducerSelector {
    /** A slow replica looks healthy while nobody subscribes to it, so subscribers return rarely and one by one. */
    private static final int MIN_AVOIDANCE_TICKS = 600;

    private static final int MAX_AVOIDANCE_TICKS = 2400;

    private final int localNodeId;
    private final ClusterView cluster;
    private final RandomGenerator random;
    private final Map<Integer, Integer> remainingTicksBySlowNodeId = new HashMap<>();

    ProducerSelector(int localNodeId, ClusterView cluster, RandomGenerator random) {
        this.localNodeId = localNodeId;
        this.cluster = cluster;
        this.random = random;
    }

    /** Prefers this node, and otherwise spreads the subscribers evenly. {@code nodeIds} must not be empty. */
    int chooseProducer(List<Integer> nodeIds) {
        int firstIndex = nodeIds.contains(localNodeId) ? nodeIds.indexOf(localNodeId) : localNodeId % nodeIds.size();
        for (int i = 0; i < nodeIds.size(); i++) {
            int nodeId = nodeIds.get((firstIndex + i) % nodeIds.size());
            if (isUsable(nodeId) && !remainingTicksBySlowNodeId.containsKey(nodeId)) {
                return nodeId;
            }
        }
        return nodeIds.get(firstIndex);
    }

    /** Returns false for another node that is slow or has not caught up, and so would pass its delays on. */
    boolean isUsable(int nodeId) {
        return nodeId == localNodeId || cluster.metadata().isResponsive(nodeId);
    }

    void recordOutrun(int slowNodeId, int fastNodeId) {
        remainingTicksBySlowNodeId.put(slowNodeId, random.nextInt(MIN_AVOIDANCE_TICKS, MAX_AVOIDANCE_TICKS));
        remainingTicksBySlowNodeId.remove(fastNodeId);
    }

    void onTick() {
        remainingTicksBySlowNodeId.replaceAll((_, tickCount) -> tickCount - 1);
        remainingTicksBySlowNodeId.values().removeIf(tickCount -> tickCount == 0);
    }
}
