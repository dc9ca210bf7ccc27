package io.lockstep.controller.leader;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import io.lockstep.controller.feed.NodeStatus;
import io.lockstep.controller.leader.state.NodeTracker;
import io.lockstep.controller.placement.LinkDelays;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Averages how long each node's messages queue. On busy machines a node's mean varies by a factor of three between windows, so
 * only a difference in several justifies a move of the controller. A new leader starts without any, which spaces the moves.
 */
final class LinkDelayHistory {
    private static final long WINDOW_NANOS = SECONDS.toNanos(15);
    private static final int WINDOW_COUNT = 4;

    private final Map<Integer, LongSummaryStatistics> samplesByNodeId = new TreeMap<>();
    private final Set<Integer> relievedNodeIds = new TreeSet<>();
    private final Queue<LinkDelays.Window> windows = EvictingQueue.create(WINDOW_COUNT);
    private final NodeTracker nodes;
    private long windowNanos;
    private int sampleCount;

    LinkDelayHistory(NodeTracker nodes) {
        this.nodes = nodes;
    }

    void addSamples(ClusterMetadata metadata, long elapsedNanos) {
        for (ClusterNode node : metadata.nodes().values()) {
            NodeStatus status = nodes.findStatus(node.nodeId());
            if (status != null && node.isUp()) {
                samplesByNodeId
                        .computeIfAbsent(node.nodeId(), _ -> new LongSummaryStatistics())
                        .accept(status.speed().linkDelayNanos());
            }
            if (node.capacityPercent() < 100) {
                relievedNodeIds.add(node.nodeId());
            }
        }
        sampleCount++;
        windowNanos += elapsedNanos;
        if (windowNanos >= WINDOW_NANOS) {
            samplesByNodeId.values().removeIf(samples -> 2 * samples.getCount() < sampleCount);
            windows.add(new LinkDelays.Window(
                    ImmutableMap.copyOf(
                            Maps.transformValues(samplesByNodeId, samples -> Math.round(samples.getAverage()))),
                    ImmutableSet.copyOf(relievedNodeIds)));
            relievedNodeIds.clear();
            samplesByNodeId.clear();
            windowNanos = 0;
            sampleCount = 0;
        }
    }

    LinkDelays getDelays() {
        return windows.size() < WINDOW_COUNT ? LinkDelays.UNKNOWN : new LinkDelays(List.copyOf(windows));
    }
}
