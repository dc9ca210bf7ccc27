package io.lockstep.controller.leader;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Sets;
import io.lockstep.controller.feed.NodeStatus;
import io.lockstep.controller.leader.CapacityEstimate.Condition;
import io.lockstep.controller.leader.state.MetadataEditor;
import io.lockstep.controller.leader.state.NodeTracker;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.Role;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maintains {@link ClusterNode#capacityPercent} by comparing each node's event loop delay and disk with those of the
 * other nodes with the same roles. So nothing changes when all are busy. See journal/design/failover.md.
 */
final class CapacityMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(CapacityMonitor.class);

    /** Nodes without these roles have no comparable load: one controller leads, and clients choose the gateways. */
    private static final Set<Role> COMPARED_ROLES = Set.of(Role.SHARD, Role.PROJECTOR, Role.VIEW);

    /** A new process is slow until its code is compiled, which needs the work that it would lose. */
    private static final long WARM_UP_NANOS = SECONDS.toNanos(60);

    private static final long MIN_SLOW_DELAY_NANOS = MILLISECONDS.toNanos(3);

    /** The slowest healthy machines reach 3 to 5, and moving their work cost more than it gained. */
    private static final int SLOW_FACTOR = 6;

    /** A node that has lost work should be about as fast as those that took it. */
    private static final int HEALTHY_FACTOR = 2;

    private final Map<Integer, CapacityEstimate> estimatesByNodeId = new HashMap<>();
    private final Map<Integer, Long> remainingWarmUpNanosByNodeId = new HashMap<>();
    private final MetadataEditor metadata;
    private final NodeTracker nodes;

    CapacityMonitor(MetadataEditor metadata, NodeTracker nodes) {
        this.metadata = metadata;
        this.nodes = nodes;
    }

    void updateNodes(long elapsedNanos) {
        estimatesByNodeId.keySet().retainAll(metadata.current().nodes().keySet());
        remainingWarmUpNanosByNodeId.replaceAll((_, nanos) -> nanos - elapsedNanos);
        remainingWarmUpNanosByNodeId.values().removeIf(nanos -> nanos <= 0);
        for (ClusterNode node : metadata.current().nodes().values()) {
            if (!node.isUp()) {
                remainingWarmUpNanosByNodeId.put(node.nodeId(), WARM_UP_NANOS);
                estimatesByNodeId.remove(node.nodeId());
                metadata.putNode(node.withCapacityPercent(100));
            }
        }
        metadata.current().nodes().values().stream()
                .filter(node -> node.isUp()
                        && COMPARED_ROLES.stream().anyMatch(node::hasRole)
                        && nodes.findStatus(node.nodeId()) != null)
                .collect(Collectors.groupingBy(
                        node -> Sets.filter(COMPARED_ROLES, node::hasRole), LinkedHashMap::new, Collectors.toList()))
                .values()
                .forEach(peers -> compareNodes(peers, elapsedNanos));
    }

    /** The reference is the node that two thirds are at least as healthy as, so those remain to take the work. */
    private void compareNodes(List<ClusterNode> peers, long elapsedNanos) {
        NodeStatus reference = peers.stream()
                .map(this::getStatus)
                .sorted(Comparator.comparing(NodeStatus::isDiskImpaired).thenComparingLong(NodeStatus::loopDelayNanos))
                .toList()
                .get((peers.size() - 1) * 2 / 3);
        long thresholdNanos = Math.max(MIN_SLOW_DELAY_NANOS, SLOW_FACTOR * reference.loopDelayNanos());
        for (ClusterNode node : peers) {
            Condition condition = reference.isDiskImpaired()
                    ? Condition.UNCLEAR
                    : assessNode(node, reference.loopDelayNanos(), thresholdNanos);
            int percent = estimatesByNodeId
                    .computeIfAbsent(node.nodeId(), _ -> new CapacityEstimate(node.capacityPercent()))
                    .update(condition, elapsedNanos);
            if (percent != node.capacityPercent()) {
                LOG.info(
                        "Node {} has {}% of its capacity: its disk is {}, its event loop delay {} us, and the threshold {} us",
                        node.nodeId(),
                        percent,
                        getStatus(node).isDiskImpaired() ? "impaired" : "healthy",
                        NANOSECONDS.toMicros(getStatus(node).loopDelayNanos()),
                        NANOSECONDS.toMicros(thresholdNanos));
                metadata.putNode(node.withCapacityPercent(percent));
            }
        }
    }

    private Condition assessNode(ClusterNode node, long referenceDelayNanos, long thresholdNanos) {
        NodeStatus status = getStatus(node);
        if (status.isDiskImpaired()) {
            return Condition.FAILING;
        }
        if (status.loopDelayNanos() <= Math.max(MIN_SLOW_DELAY_NANOS / 2, HEALTHY_FACTOR * referenceDelayNanos)
                || remainingWarmUpNanosByNodeId.containsKey(node.nodeId())) {
            return Condition.HEALTHY;
        }
        if (status.loopDelayNanos() > 2 * thresholdNanos) {
            return Condition.SEVERELY_OVERLOADED;
        }
        return status.loopDelayNanos() > thresholdNanos ? Condition.OVERLOADED : Condition.UNCLEAR;
    }

    private NodeStatus getStatus(ClusterNode node) {
        return requireNonNull(nodes.findStatus(node.nodeId()));
    }
}
