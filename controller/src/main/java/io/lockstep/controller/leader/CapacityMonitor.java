package io.lockstep.controller.leader;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Multimaps;
import io.lockstep.controller.feed.NodeStatus;
import io.lockstep.controller.leader.CapacityEstimate.Condition;
import io.lockstep.controller.leader.state.MetadataEditor;
import io.lockstep.controller.leader.state.NodeTracker;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maintains {@link ClusterNode#capacityPercent} by comparing each node's stalls with those of all nodes, and its event
 * loop delay and disk with those of the nodes with the same roles. So nothing changes when all are busy. See
 * journal/design/health-model.md.
 */
final class CapacityMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(CapacityMonitor.class);

    /** Nodes without these roles have no comparable load: one controller leads, and clients choose the gateways. */
    private static final List<Role> COMPARED_ROLES = List.of(Role.SHARD, Role.PROJECTOR, Role.VIEW);

    /** A new process is slow until its code is compiled, which needs the work that it would lose. */
    private static final long WARM_UP_NANOS = SECONDS.toNanos(60);

    private static final long MIN_SLOW_DELAY_NANOS = MILLISECONDS.toNanos(3);

    /** The slowest healthy machines reach 3 to 5, and moving their work cost more than it gained. */
    private static final int SLOW_FACTOR = 6;

    /** A node that has lost work should be about as fast as those that took it. */
    private static final int HEALTHY_FACTOR = 2;

    /** A smaller difference from the median node is noise. */
    private static final int MIN_EXCESS_STALL_PERCENT = 18;

    /** The share of a node's work that stays when its leaderships and reads leave: replication and view maintenance. */
    private static final double FIXED_WORK_SHARE = 0.5;

    private final Map<Integer, CapacityEstimate> estimatesByNodeId = new HashMap<>();
    private final Map<Integer, Long> remainingWarmUpNanosByNodeId = new HashMap<>();
    private final MetadataEditor metadata;
    private final NodeTracker nodes;

    CapacityMonitor(MetadataEditor metadata, NodeTracker nodes) {
        this.metadata = metadata;
        this.nodes = nodes;
    }

    /** Returns whether the capacity of a node that is up has changed. */
    boolean updateNodes(long elapsedNanos) {
        estimatesByNodeId.keySet().retainAll(metadata.current().nodes().keySet());
        remainingWarmUpNanosByNodeId.replaceAll((_, nanos) -> nanos - elapsedNanos);
        remainingWarmUpNanosByNodeId.values().removeIf(nanos -> nanos <= 0);
        List<ClusterNode> measured = new ArrayList<>();
        int upCount = 0;
        for (ClusterNode node : metadata.current().nodes().values()) {
            if (!node.isUp()) {
                remainingWarmUpNanosByNodeId.put(node.nodeId(), WARM_UP_NANOS);
                estimatesByNodeId.remove(node.nodeId());
                metadata.putNode(node.withCapacityPercent(100));
            } else if (!node.descriptor().isSidecar()) {
                upCount++;
                if (nodes.findStatus(node.nodeId()) != null) {
                    measured.add(node);
                }
            }
        }
        // A new leader must not take the first few statuses as its reference.
        if (3 * measured.size() < 2 * upCount) {
            return false;
        }
        int[] stallPercents = measured.stream()
                .mapToInt(node -> getStatus(node).stallPercent())
                .sorted()
                .toArray();
        boolean hasChanged = false;
        for (List<ClusterNode> peers : Multimaps.asMap(Multimaps.index(measured, CapacityMonitor::listComparedRoles))
                .values()) {
            hasChanged |= compareNodes(peers, stallPercents[(stallPercents.length - 1) / 2], elapsedNanos);
        }
        return hasChanged;
    }

    private static List<Role> listComparedRoles(ClusterNode node) {
        return COMPARED_ROLES.stream().filter(node::hasRole).toList();
    }

    /** The reference is the node that two thirds are at least as healthy as, so those remain to take the work. */
    private boolean compareNodes(List<ClusterNode> peers, int medianStallPercent, long elapsedNanos) {
        NodeStatus reference = peers.stream()
                .map(this::getStatus)
                .sorted(Comparator.comparing(NodeStatus::isDiskImpaired).thenComparingLong(NodeStatus::loopDelayNanos))
                .toList()
                .get((peers.size() - 1) * 2 / 3);
        boolean hasChanged = false;
        for (ClusterNode node : peers) {
            NodeStatus status = getStatus(node);
            boolean hasBadDisk = status.isDiskImpaired() && !reference.isDiskImpaired();
            int percent = estimatesByNodeId
                    .computeIfAbsent(node.nodeId(), _ -> new CapacityEstimate(node.capacityPercent()))
                    .update(
                            reference.isDiskImpaired()
                                    ? Condition.UNCLEAR
                                    : assessDelay(node, reference.loopDelayNanos()),
                            hasBadDisk ? 0 : computeLimitPercent(status.stallPercent(), medianStallPercent),
                            elapsedNanos);
            if (percent != node.capacityPercent()) {
                LOG.info(
                        "Node {} has {}% of its capacity: its disk is {}, it is stalled {}% of the time against {}%, and its"
                                + " event loop delay is {} us against {} us",
                        node.nodeId(),
                        percent,
                        status.isDiskImpaired() ? "impaired" : "healthy",
                        status.stallPercent(),
                        medianStallPercent,
                        NANOSECONDS.toMicros(status.loopDelayNanos()),
                        NANOSECONDS.toMicros(reference.loopDelayNanos()));
                metadata.putNode(node.withCapacityPercent(percent));
                hasChanged = true;
            }
        }
        return hasChanged;
    }

    /** Returns the share of the movable work that fits in the time which a node has left, if the median node's just fits. */
    private static int computeLimitPercent(int stallPercent, int medianStallPercent) {
        if (stallPercent < medianStallPercent + Math.max(MIN_EXCESS_STALL_PERCENT, medianStallPercent / 2)) {
            return 100;
        }
        double speed = (100.0 - stallPercent) / (100 - medianStallPercent);
        return (int) Math.max(0, 100 * (speed - FIXED_WORK_SHARE) / (1 - FIXED_WORK_SHARE));
    }

    private Condition assessDelay(ClusterNode node, long referenceDelayNanos) {
        long delayNanos = getStatus(node).loopDelayNanos();
        if (delayNanos <= Math.max(MIN_SLOW_DELAY_NANOS / 2, HEALTHY_FACTOR * referenceDelayNanos)
                || remainingWarmUpNanosByNodeId.containsKey(node.nodeId())
                || listComparedRoles(node).isEmpty()) {
            return Condition.HEALTHY;
        }
        long thresholdNanos = Math.max(MIN_SLOW_DELAY_NANOS, SLOW_FACTOR * referenceDelayNanos);
        if (delayNanos > 2 * thresholdNanos) {
            return Condition.SEVERELY_OVERLOADED;
        }
        return delayNanos > thresholdNanos ? Condition.OVERLOADED : Condition.UNCLEAR;
    }

    private NodeStatus getStatus(ClusterNode node) {
        return requireNonNull(nodes.findStatus(node.nodeId()));
    }
}
