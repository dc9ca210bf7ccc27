package io.lockstep.controller.leader;

import io.lockstep.controller.feed.ServingLease;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.Role;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Decides when no node that is down, replaced or removed can still hold a {@link ServingLease} from before a cut. */
final class LeaseTracker {
    /** Allows clock rates to differ by a tenth. */
    private static final long EXPIRY_DELAY_NANOS = ServingLease.DURATION_NANOS * 11 / 10;

    private record Expiry(long cutNumber, long timeNanos) {}

    private final Draft draft;
    private final NodeTracker nodes;
    private final Deque<Expiry> pendingExpiries = new ArrayDeque<>();

    /** A cut whose metadata has the node as down. By address, so that it outlasts a replacement or a removal. */
    private final Map<String, Long> downCutsByAddress = new HashMap<>();

    /** For each node that {@link ClusterNode#isNew}, a cut whose metadata has it. */
    private final Map<Integer, Long> joinCutsByNodeId = new HashMap<>();

    /** Every unexpired lease is held by a node that has this cut. */
    private long expiredCut;

    private long lastDownCut;

    LeaseTracker(Draft draft, NodeTracker nodes) {
        this.draft = draft;
        this.nodes = nodes;
        update();
    }

    /** Returns whether only live nodes can hold a lease without having {@code cutNumber}. */
    boolean haveOtherLeasesExpired(long cutNumber) {
        return !ServingLease.isRequired(draft.metadata().current()) || Math.min(cutNumber, lastDownCut) <= expiredCut;
    }

    /** Must run in the same task as each change of liveness, and periodically. */
    void update() {
        Collection<ClusterNode> allNodes = draft.metadata().current().nodes().values();
        allNodes.forEach(this::trackNode);
        lastDownCut = downCutsByAddress.values().stream().reduce(0L, Math::max);
        joinCutsByNodeId.keySet().removeIf(nodeId -> draft.metadata().findNode(nodeId) == null);
        long nowNanos = draft.loop().nowNanos();
        while (!pendingExpiries.isEmpty() && nowNanos - pendingExpiries.getFirst().timeNanos >= 0) {
            expiredCut = Math.max(expiredCut, pendingExpiries.removeFirst().cutNumber);
        }
        List<ClusterNode> shardNodes =
                allNodes.stream().filter(node -> node.hasRole(Role.SHARD)).toList();
        long quorumCut = findQuorumCut(shardNodes);
        pendingExpiries.add(new Expiry(quorumCut, nowNanos + EXPIRY_DELAY_NANOS));
        for (ClusterNode node : shardNodes) {
            if (joinCutsByNodeId.getOrDefault(node.nodeId(), Long.MAX_VALUE) <= quorumCut) {
                draft.metadata().putNode(node.withNew(false));
            }
        }
    }

    private void trackNode(ClusterNode node) {
        if (node.isLive()) {
            downCutsByAddress.remove(node.descriptor().peerAddress());
        } else {
            downCutsByAddress.computeIfAbsent(node.descriptor().peerAddress(), _ -> draft.requireCut());
        }
        if (node.isNew()) {
            joinCutsByNodeId.computeIfAbsent(node.nodeId(), _ -> draft.requireCut());
        } else {
            joinCutsByNodeId.remove(node.nodeId());
        }
    }

    /**
     * Returns the latest cut that some node of every majority of {@code shardNodes} has, or -1. A node that is cut off may
     * count its majority without the new ones, so these count only while they lack the cut.
     */
    private long findQuorumCut(List<ClusterNode> shardNodes) {
        int informedCount = 0;
        int uninformedCount = shardNodes.size();
        Comparator<ClusterNode> byCut = Comparator.comparingLong(node -> nodes.getReportedCut(node.nodeId()));
        for (ClusterNode node : shardNodes.stream().sorted(byCut.reversed()).toList()) {
            uninformedCount--;
            informedCount += node.isNew() ? 0 : 1;
            if (informedCount >= uninformedCount) {
                return nodes.getReportedCut(node.nodeId());
            }
        }
        return -1;
    }
}
