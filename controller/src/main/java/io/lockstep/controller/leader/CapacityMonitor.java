package io.lockstep.controller.leader;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Comparators;
import com.google.common.collect.Multimaps;
import io.lockstep.controller.feed.NodeSpeed;
import io.lockstep.controller.feed.NodeStatus;
import io.lockstep.controller.leader.CapacityEstimate.Condition;
import io.lockstep.controller.leader.state.MetadataEditor;
import io.lockstep.controller.leader.state.NodeTracker;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.cluster.WriteRate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maintains {@link ClusterNode#capacityPercent} by comparing each node's stalls with those of all nodes, and its event
 * loop delay, link delay and disk with those of the nodes with the same roles. So nothing changes when all are busy. See
 * journal/design/health-model.md.
 */
final class CapacityMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(CapacityMonitor.class);

    /** Nodes without these roles have no comparable load: one controller leads, and clients choose the gateways. */
    private static final List<Role> COMPARED_ROLES = List.of(Role.SHARD, Role.PROJECTOR, Role.VIEW);

    /** A new process is slow until its code is compiled, which needs work. So an overload stops its increases, but takes nothing away. */
    private static final long WARM_UP_NANOS = SECONDS.toNanos(60);

    /** A delay makes a node overloaded above both {@code minSlowNanos} and {@code slowFactor} times that of the reference node. */
    private record DelayRule(ToLongFunction<NodeSpeed> getDelay, long minSlowNanos, int slowFactor) {}

    /** The slowest healthy machines reach 3 to 5 times the delay, and moving their work cost more than it gained. */
    private static final DelayRule LOOP_RULE = new DelayRule(NodeSpeed::loopDelayNanos, MILLISECONDS.toNanos(3), 6);

    private static final DelayRule LINK_RULE = new DelayRule(NodeSpeed::linkDelayNanos, MILLISECONDS.toNanos(15), 4);

    /** A node that has lost work should be about as fast as those that took it. */
    private static final int HEALTHY_FACTOR = 2;

    /** A smaller difference from the median node is noise. */
    private static final int MIN_EXCESS_STALL_PERCENT = 18;

    /** The share of a node's work that stays when its leaderships and reads leave: replication and view maintenance. */
    private static final double FIXED_WORK_SHARE = 0.5;

    private final Map<Integer, CapacityEstimate> estimatesByNodeId = new HashMap<>();
    private final Map<Integer, Long> remainingWarmUpNanosByNodeId = new HashMap<>();
    private final Map<Integer, Long> upIncarnationsByNodeId = new HashMap<>();
    private final MetadataEditor metadata;
    private final NodeTracker nodes;
    private final WriteRate writeRate = new WriteRate();

    CapacityMonitor(MetadataEditor metadata, NodeTracker nodes) {
        this.metadata = metadata;
        this.nodes = nodes;
    }

    /** See {@link CapacityEstimate#isMachineImpaired}. */
    boolean isLeaderImpaired() {
        CapacityEstimate estimate =
                estimatesByNodeId.get(metadata.current().controller().leaderId());
        return estimate != null && estimate.isMachineImpaired();
    }

    /** Returns whether {@link #isLeaderImpaired}, or the capacity of a node that is up, has changed. */
    boolean updateNodes(Cut latestCut, long elapsedNanos) {
        writeRate.recordCut(latestCut, elapsedNanos);
        upIncarnationsByNodeId.keySet().retainAll(metadata.current().nodes().keySet());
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
                startWarmUpIfCold(node);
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
                .mapToInt(node -> getStatus(node).speed().stallPercent())
                .sorted()
                .toArray();
        boolean wasLeaderImpaired = isLeaderImpaired();
        boolean hasChanged = false;
        for (List<ClusterNode> peers : Multimaps.asMap(Multimaps.index(measured, CapacityMonitor::listComparedRoles))
                .values()) {
            hasChanged |= compareNodes(peers, stallPercents[(stallPercents.length - 1) / 2], elapsedNanos);
        }
        if (isLeaderImpaired() && !wasLeaderImpaired) {
            LOG.warn("The machine of the controller's leader is impaired, so a healthy voter will take over");
        }
        return hasChanged || isLeaderImpaired() != wasLeaderImpaired;
    }

    /** Without load, a cold process delays nobody, and would not become warm. */
    private void startWarmUpIfCold(ClusterNode node) {
        Long previousIncarnation = upIncarnationsByNodeId.put(node.nodeId(), node.incarnation());
        if (!Objects.equals(previousIncarnation, node.incarnation())
                && remainingWarmUpNanosByNodeId.containsKey(node.nodeId())
                && writeRate.isHigh()) {
            estimatesByNodeId.put(node.nodeId(), CapacityEstimate.forColdProcess());
        }
    }

    private static List<Role> listComparedRoles(ClusterNode node) {
        return COMPARED_ROLES.stream().filter(node::hasRole).toList();
    }

    private boolean compareNodes(List<ClusterNode> peers, int medianStallPercent, long elapsedNanos) {
        boolean areDisksImpaired = findReference(peers, status -> status.isDiskImpaired() ? 1 : 0) == 1;
        NodeSpeed reference = new NodeSpeed(
                medianStallPercent,
                findReference(peers, status -> status.speed().loopDelayNanos()),
                findReference(peers, status -> status.speed().linkDelayNanos()));
        boolean hasChanged = false;
        for (ClusterNode node : peers) {
            NodeStatus status = getStatus(node);
            int limitPercent =
                    status.isDiskImpaired() && !areDisksImpaired ? 0 : computeLimitPercent(node, medianStallPercent);
            int percent = estimatesByNodeId
                    .computeIfAbsent(node.nodeId(), _ -> new CapacityEstimate(node.capacityPercent()))
                    .update(
                            areDisksImpaired ? Condition.UNCLEAR : assessDelays(node, reference),
                            limitPercent,
                            elapsedNanos);
            if (percent != node.capacityPercent()) {
                LOG.info(
                        "Node {} has {}% of its capacity: its disk is {}, and it has {} against {}",
                        node.nodeId(),
                        percent,
                        status.isDiskImpaired() ? "impaired" : "healthy",
                        status.speed(),
                        reference);
                metadata.putNode(node.withCapacityPercent(percent));
                hasChanged = true;
            }
        }
        return hasChanged;
    }

    /** Returns the value that two thirds of {@code peers} do not exceed, so that those remain to take the work. */
    private long findReference(List<ClusterNode> peers, ToLongFunction<NodeStatus> getValue) {
        return peers.stream().map(this::getStatus).mapToLong(getValue).sorted().toArray()[(peers.size() - 1) * 2 / 3];
    }

    /** Returns the share of the movable work that fits in the time which a node has left, if the median node's just fits. */
    private int computeLimitPercent(ClusterNode node, int medianStallPercent) {
        int stallPercent = getStatus(node).speed().stallPercent();
        // A new process has more collector pauses, which few clients notice.
        boolean isExcused = remainingWarmUpNanosByNodeId.containsKey(node.nodeId()) && !writeRate.isHigh();
        if (isExcused
                || stallPercent < medianStallPercent + Math.max(MIN_EXCESS_STALL_PERCENT, medianStallPercent / 2)) {
            return 100;
        }
        double speed = (100.0 - stallPercent) / (100 - medianStallPercent);
        return (int) Math.max(0, 100 * (speed - FIXED_WORK_SHARE) / (1 - FIXED_WORK_SHARE));
    }

    private Condition assessDelays(ClusterNode node, NodeSpeed reference) {
        NodeSpeed speed = getStatus(node).speed();
        if (listComparedRoles(node).isEmpty()) {
            return Condition.HEALTHY;
        }
        Condition condition =
                Comparators.max(assessDelay(LOOP_RULE, speed, reference), assessDelay(LINK_RULE, speed, reference));
        if (!remainingWarmUpNanosByNodeId.containsKey(node.nodeId())) {
            return condition;
        }
        return condition.compareTo(Condition.OVERLOADED) < 0 ? Condition.HEALTHY : Condition.UNCLEAR;
    }

    private static Condition assessDelay(DelayRule rule, NodeSpeed speed, NodeSpeed reference) {
        long delayNanos = rule.getDelay.applyAsLong(speed);
        long referenceNanos = rule.getDelay.applyAsLong(reference);
        if (delayNanos <= Math.max(rule.minSlowNanos / 2, HEALTHY_FACTOR * referenceNanos)) {
            return Condition.HEALTHY;
        }
        long thresholdNanos = Math.max(rule.minSlowNanos, rule.slowFactor * referenceNanos);
        if (delayNanos > 2 * thresholdNanos) {
            return Condition.SEVERELY_OVERLOADED;
        }
        return delayNanos > thresholdNanos ? Condition.OVERLOADED : Condition.UNCLEAR;
    }

    private NodeStatus getStatus(ClusterNode node) {
        return requireNonNull(nodes.findStatus(node.nodeId()));
    }
}
