package io.lockstep.controller.leader;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.lockstep.controller.feed.NodeStatus;
import io.lockstep.controller.leader.state.NodeTracker;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;

/** Averages how long each node's messages queue, over windows that are long enough to justify a move of the controller. */
final class LinkDelayAverages {
    private static final long WINDOW_NANOS = SECONDS.toNanos(15);

    private final Map<Integer, LongSummaryStatistics> samplesByNodeId = new TreeMap<>();
    private final NodeTracker nodes;
    private Map<Integer, Long> meanNanosByNodeId = Map.of();
    private long windowNanos;
    private int sampleCount;

    LinkDelayAverages(NodeTracker nodes) {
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
        }
        sampleCount++;
        windowNanos += elapsedNanos;
        if (windowNanos >= WINDOW_NANOS) {
            samplesByNodeId.values().removeIf(samples -> 2 * samples.getCount() < sampleCount);
            meanNanosByNodeId = ImmutableMap.copyOf(
                    Maps.transformValues(samplesByNodeId, samples -> Math.round(samples.getAverage())));
            samplesByNodeId.clear();
            windowNanos = 0;
            sampleCount = 0;
        }
    }

    /** Returns the means of the last complete window, for the nodes that were up in most of it. */
    Map<Integer, Long> getMeanNanosByNodeId() {
        return meanNanosByNodeId;
    }
}
