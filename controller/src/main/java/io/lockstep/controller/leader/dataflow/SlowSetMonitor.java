package io.lockstep.controller.leader.dataflow;

import org.jspecify.annotations.Nullable;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the projector replica sets whose nodes have all been slow for so long that copying their state pays. */
final class SlowSetMonitor {
    private static final long MIN_SLOW_NANOS = SECONDS.toNanos(20);

    private final Map<List<Integer>, Long> startNanosBySet = new HashMap<>();

    /** Must be called periodically. */
    List<List<Integer>> pollSlowSets(ClusterMetadata metadata, List<List<Integer>> layout, long nowNanos) {
        List<List<Integer>> slowSets = layout.stream()
                .filter(nodeIds -> nodeIds.stream().map(metadata.nodes()::get).allMatch(SlowSetMonitor::isSlow))
                .toList();
        startNanosBySet.keySet().retainAll(slowSets);
        slowSets.forEach(nodeIds -> startNanosBySet.putIfAbsent(nodeIds, nowNanos));
        return slowSets.stream()
                .filter(nodeIds -> nowNanos - startNanosBySet.getOrDefault(nodeIds, nowNanos) >= MIN_SLOW_NANOS)
                .toList();
    }

    private static boolean isSlow(@Nullable ClusterNode node) {
        return node != null && node.isUp() && node.isSlow();
    }
}
