package io.lockstep.controller.leader.dataflow;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.controller.feed.NodeStatus;
import io.lockstep.controller.leader.state.NodeTracker;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.protocol.cluster.ClusterNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the projector replica sets whose machines have all been slow for so long that copying their state pays. */
final class SlowSetMonitor {
    private static final long MIN_SLOW_NANOS = SECONDS.toNanos(20);

    /** A node without stalls is slow from its load, which would follow the projectors, or is still regaining its capacity. */
    private static final int MIN_STALL_PERCENT = 25;

    private final UncommittedState uncommitted;
    private final NodeTracker nodes;

    /** The time for which each set was slow, less that for which it was not. */
    private Map<List<Integer>, Long> slowNanosBySet = Map.of();

    private long lastPollNanos;

    SlowSetMonitor(UncommittedState uncommitted, NodeTracker nodes) {
        this.uncommitted = uncommitted;
        this.nodes = nodes;
        lastPollNanos = uncommitted.loop().nowNanos();
    }

    /** Must be called periodically. */
    List<List<Integer>> pollSlowSets(List<List<Integer>> layout) {
        long elapsedNanos = uncommitted.loop().nowNanos() - lastPollNanos;
        lastPollNanos += elapsedNanos;
        Map<List<Integer>, Long> updated = new HashMap<>();
        for (List<Integer> nodeIds : layout) {
            long changeNanos = nodeIds.stream().allMatch(this::isSlow) ? elapsedNanos : -elapsedNanos;
            updated.put(nodeIds, Math.clamp(slowNanosBySet.getOrDefault(nodeIds, 0L) + changeNanos, 0, MIN_SLOW_NANOS));
        }
        slowNanosBySet = updated;
        return layout.stream()
                .filter(nodeIds -> !nodeIds.isEmpty() && updated.getOrDefault(nodeIds, 0L) == MIN_SLOW_NANOS)
                .toList();
    }

    private boolean isSlow(int nodeId) {
        ClusterNode node = uncommitted.metadata().findNode(nodeId);
        NodeStatus status = nodes.findStatus(nodeId);
        return node != null && node.isSlow() && status != null && status.speed().stallPercent() >= MIN_STALL_PERCENT;
    }
}
