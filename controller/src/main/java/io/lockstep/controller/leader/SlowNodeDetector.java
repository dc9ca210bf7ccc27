package io.lockstep.controller.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.lockstep.controller.feed.NodeStatus;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Marks the nodes whose event loops are delayed several times as long as those of the other nodes with the same roles.
 * An overloaded cluster therefore has no slow node. See journal/stragglers.md.
 */
final class SlowNodeDetector {
    private static final Logger LOG = LoggerFactory.getLogger(SlowNodeDetector.class);
    private static final Set<Role> COMPARED_ROLES = Set.of(Role.SHARD, Role.PROJECTOR, Role.VIEW);
    private static final long MIN_SLOW_DELAY_NANOS = MILLISECONDS.toNanos(3);
    private static final int SLOW_FACTOR = 3;

    /** A slow node looks healthy once its work has moved, so its worst delay is remembered for about this long. */
    private static final double DECAY_NANOS = SECONDS.toNanos(60);

    private final Map<Integer, Long> peakDelayNanosByNodeId = new HashMap<>();
    private final MetadataEditor metadata;
    private final NodeTracker nodes;

    SlowNodeDetector(MetadataEditor metadata, NodeTracker nodes) {
        this.metadata = metadata;
        this.nodes = nodes;
    }

    void updateNodes(long elapsedNanos) {
        List<ClusterNode> upNodes = metadata.current().nodes().values().stream()
                .filter(ClusterNode::isUp)
                .toList();
        double decay = Math.exp(-elapsedNanos / DECAY_NANOS);
        peakDelayNanosByNodeId.keySet().retainAll(Set.copyOf(Lists.transform(upNodes, ClusterNode::nodeId)));
        peakDelayNanosByNodeId.replaceAll((_, nanos) -> (long) (nanos * decay));
        Map<Set<Role>, List<ClusterNode>> nodesByRoles = new LinkedHashMap<>();
        for (ClusterNode node : upNodes) {
            NodeStatus status = nodes.findStatus(node.nodeId());
            if (status != null) {
                peakDelayNanosByNodeId.merge(node.nodeId(), status.loopDelayNanos(), Math::max);
                nodesByRoles
                        .computeIfAbsent(Sets.filter(COMPARED_ROLES, node::hasRole), _ -> new ArrayList<>())
                        .add(node);
            }
        }
        nodesByRoles.values().forEach(this::compareNodes);
    }

    private void compareNodes(List<ClusterNode> peers) {
        long[] delays =
                peers.stream().mapToLong(this::getPeakDelayNanos).sorted().toArray();
        // Two thirds of the nodes are at least as fast as the reference, and so remain to take the work.
        long thresholdNanos = Math.max(MIN_SLOW_DELAY_NANOS, SLOW_FACTOR * delays[(delays.length - 1) * 2 / 3]);
        for (ClusterNode node : peers) {
            boolean isSlow = getPeakDelayNanos(node) > (node.slow() ? thresholdNanos / 2 : thresholdNanos);
            if (isSlow != node.slow()) {
                LOG.info(
                        "Node {} is {}: its event loop delay is {} us, and the threshold {} us",
                        node.nodeId(),
                        isSlow ? "slow" : "no longer slow",
                        NANOSECONDS.toMicros(getPeakDelayNanos(node)),
                        NANOSECONDS.toMicros(thresholdNanos));
                metadata.putNode(node.withSlow(isSlow));
            }
        }
    }

    private long getPeakDelayNanos(ClusterNode node) {
        return peakDelayNanosByNodeId.getOrDefault(node.nodeId(), 0L);
    }
}
