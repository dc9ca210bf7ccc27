package io.lockstep.controller.leader;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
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
 * Marks the nodes whose event loops are delayed several times as long as those of the other nodes with the same roles.
 * An overloaded cluster therefore has no slow node. See journal/design/stragglers.md.
 */
final class SlowNodeDetector {
    private static final Logger LOG = LoggerFactory.getLogger(SlowNodeDetector.class);
    /** Nodes without these roles have no comparable load: one controller leads, and clients choose the gateways. */
    private static final Set<Role> COMPARED_ROLES = Set.of(Role.SHARD, Role.PROJECTOR, Role.VIEW);

    /** A new process is slow until its code is compiled, which needs the work that a mark would take away. */
    private static final long WARM_UP_NANOS = SECONDS.toNanos(60);

    private static final long MIN_SLOW_DELAY_NANOS = MILLISECONDS.toNanos(3);

    /** The slowest healthy machines reach 3 to 5, and moving their work cost more than it gained. */
    private static final int SLOW_FACTOR = 6;

    /** A slow node looks healthy once its work has moved, so its worst delay is remembered for about this long. */
    private static final double DECAY_NANOS = SECONDS.toNanos(60);

    private final Map<Integer, Long> peakDelayNanosBySlowNodeId = new HashMap<>();
    private final Map<Integer, Long> remainingWarmUpNanosByNodeId = new HashMap<>();
    private final MetadataEditor metadata;
    private final NodeTracker nodes;

    SlowNodeDetector(MetadataEditor metadata, NodeTracker nodes) {
        this.metadata = metadata;
        this.nodes = nodes;
    }

    void updateNodes(long elapsedNanos) {
        double decay = Math.exp(-elapsedNanos / DECAY_NANOS);
        peakDelayNanosBySlowNodeId
                .keySet()
                .retainAll(Maps.filterValues(metadata.current().nodes(), ClusterNode::slow)
                        .keySet());
        peakDelayNanosBySlowNodeId.replaceAll((_, nanos) -> (long) (nanos * decay));
        advanceWarmUps(elapsedNanos);
        metadata.current().nodes().values().stream()
                .filter(this::isComparable)
                .collect(Collectors.groupingBy(
                        node -> Sets.filter(COMPARED_ROLES, node::hasRole), LinkedHashMap::new, Collectors.toList()))
                .values()
                .forEach(this::compareNodes);
    }

    private void advanceWarmUps(long elapsedNanos) {
        remainingWarmUpNanosByNodeId.replaceAll((_, nanos) -> nanos - elapsedNanos);
        remainingWarmUpNanosByNodeId.values().removeIf(nanos -> nanos <= 0);
        for (ClusterNode node : metadata.current().nodes().values()) {
            if (!node.isUp()) {
                remainingWarmUpNanosByNodeId.put(node.nodeId(), WARM_UP_NANOS);
                metadata.putNode(node.withSlow(false));
            }
        }
    }

    private boolean isComparable(ClusterNode node) {
        return !remainingWarmUpNanosByNodeId.containsKey(node.nodeId())
                && COMPARED_ROLES.stream().anyMatch(node::hasRole)
                && nodes.findStatus(node.nodeId()) != null;
    }

    private void compareNodes(List<ClusterNode> peers) {
        long[] delays = peers.stream().mapToLong(this::getDelayNanos).sorted().toArray();
        // Two thirds of the nodes are at least as fast as the reference, and so remain to take the work.
        int referenceIndex = (delays.length - 1) * 2 / 3;
        long thresholdNanos = Math.max(MIN_SLOW_DELAY_NANOS, SLOW_FACTOR * delays[referenceIndex]);
        List<ClusterNode> slowNodes = peers.stream()
                .filter(node -> getPeakDelayNanos(node) > (node.slow() ? thresholdNanos / 2 : thresholdNanos))
                .sorted(Comparator.comparingLong(this::getPeakDelayNanos).reversed())
                .limit(delays.length - 1L - referenceIndex)
                .toList();
        slowNodes.forEach(node -> peakDelayNanosBySlowNodeId.put(node.nodeId(), getPeakDelayNanos(node)));
        Set<Integer> slowIds = Set.copyOf(Lists.transform(slowNodes, ClusterNode::nodeId));
        peers.forEach(node -> markNode(node, slowIds.contains(node.nodeId()), thresholdNanos));
    }

    private void markNode(ClusterNode node, boolean isSlow, long thresholdNanos) {
        if (isSlow != node.slow()) {
            LOG.info(
                    "Node {} is {}: its event loop delay is {} us, and the threshold {} us",
                    node.nodeId(),
                    isSlow ? "slow" : "no longer slow",
                    NANOSECONDS.toMicros(getDelayNanos(node)),
                    NANOSECONDS.toMicros(thresholdNanos));
            metadata.putNode(node.withSlow(isSlow));
        }
    }

    private long getDelayNanos(ClusterNode node) {
        return requireNonNull(nodes.findStatus(node.nodeId())).loopDelayNanos();
    }

    private long getPeakDelayNanos(ClusterNode node) {
        return Math.max(getDelayNanos(node), peakDelayNanosBySlowNodeId.getOrDefault(node.nodeId(), 0L));
    }
}
