package io.lockstep.controller.leader;

import static java.util.Objects.requireNonNullElseGet;

import io.lockstep.controller.agent.ServingLease;
import io.lockstep.controller.leader.state.NodeTracker;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.LeaseState;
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
    /** Allows clock rates to differ by a tenth. With the time until a node is silent, it must stay below the default lockstep.wait_timeout. */
    private static final long EXPIRY_DELAY_NANOS = ServingLease.DURATION_NANOS * 11 / 10;

    private record Expiry(long cutNumber, long timeNanos) {}

    /** {@code cutNumber} is a cut whose metadata has the changes behind a node's {@code retiredVoteCount}. */
    private record MissedChanges(long incarnation, int retiredVoteCount, long cutNumber) {}

    private final UncommittedState uncommitted;
    private final NodeTracker nodes;
    private final Deque<Expiry> pendingExpiries = new ArrayDeque<>();

    /** A cut whose metadata has the node as down or suspended. By address, so that it outlasts a replacement or a removal. */
    private final Map<String, Long> downCutsByAddress = new HashMap<>();

    /** For each node that {@link LeaseState#isSuspended}, a cut since which it has been so. */
    private final Map<Integer, Long> suspensionCutsByNodeId = new HashMap<>();

    /** For each node that {@link LeaseState#isNewVoter}, a cut whose metadata has it. */
    private final Map<Integer, Long> joinCutsByNodeId = new HashMap<>();

    private final Map<Integer, MissedChanges> missedChangesByNodeId = new HashMap<>();

    /** Every unexpired lease is held by a node that has this cut. */
    private long expiredCut;

    private long lastDownCut;
    private boolean isSuspensionRequested;

    LeaseTracker(UncommittedState uncommitted, NodeTracker nodes) {
        this.uncommitted = uncommitted;
        this.nodes = nodes;
        update();
    }

    /** Returns whether only live nodes can hold a lease without having {@code cutNumber}. */
    boolean haveOtherLeasesExpired(long cutNumber) {
        return Math.min(cutNumber, lastDownCut) <= expiredCut;
    }

    /** Returns the nodes that are down and may still serve, because they missed a removal or a replacement. */
    List<Integer> listOutdatedNodeIds() {
        return uncommitted.metadata().current().nodes().values().stream()
                .filter(node -> !node.isLive() && node.lease().retiredVoteCount() > 0)
                .map(ClusterNode::nodeId)
                .toList();
    }

    /**
     * Makes the next {@link #update} suspend the leases of silent nodes, which then expire during the failure detector's
     * timeout and not after it.
     */
    void requestSuspensions() {
        isSuspensionRequested = true;
    }

    /** Must run in the same task as each change of liveness, and periodically. */
    void update() {
        uncommitted.metadata().current().nodes().values().forEach(this::updateSuspension);
        isSuspensionRequested = false;
        uncommitted.metadata().current().nodes().values().forEach(this::recordExpiry);
        uncommitted.metadata().current().nodes().values().forEach(this::clearRetiredVotes);
        Collection<ClusterNode> allNodes =
                uncommitted.metadata().current().nodes().values();
        allNodes.forEach(this::trackNode);
        lastDownCut = downCutsByAddress.values().stream().reduce(0L, Math::max);
        joinCutsByNodeId.keySet().removeIf(nodeId -> uncommitted.metadata().findNode(nodeId) == null);
        suspensionCutsByNodeId
                .keySet()
                .removeIf(nodeId -> uncommitted.metadata().findNode(nodeId) == null);
        missedChangesByNodeId.keySet().removeIf(nodeId -> uncommitted.metadata().findNode(nodeId) == null);
        long nowNanos = uncommitted.loop().nowNanos();
        while (!pendingExpiries.isEmpty() && nowNanos - pendingExpiries.getFirst().timeNanos >= 0) {
            expiredCut = Math.max(expiredCut, pendingExpiries.removeFirst().cutNumber);
        }
        List<ClusterNode> shardNodes =
                allNodes.stream().filter(node -> node.hasRole(Role.SHARD)).toList();
        long quorumCut = findQuorumCut(
                shardNodes,
                allNodes.stream()
                        .mapToInt(node -> node.lease().retiredVoteCount())
                        .max()
                        .orElse(0));
        pendingExpiries.add(new Expiry(quorumCut, nowNanos + EXPIRY_DELAY_NANOS));
        for (ClusterNode node : shardNodes) {
            if (joinCutsByNodeId.getOrDefault(node.nodeId(), Long.MAX_VALUE) <= quorumCut) {
                uncommitted.metadata().putNode(node.withLease(node.lease().withNewVoter(false)));
            }
        }
    }

    private void updateSuspension(ClusterNode node) {
        boolean isSilent = nodes.getPeerState(node.nodeId()).isSilent();
        if (isSilent && isSuspensionRequested && node.isLive() && !node.isStopped()) {
            uncommitted.metadata().putNode(node.withLease(node.lease().withSuspended(true)));
        } else if (node.lease().isSuspended() && !isSilent && nodes.getReportedCut(node.nodeId()) >= 0) {
            uncommitted.metadata().putNode(node.withLease(node.lease().withSuspended(false)));
        }
    }

    /** Stores the expiry in the metadata, because retired votes can keep a later leader from establishing it again. */
    private void recordExpiry(ClusterNode node) {
        // Every majority that such a node can count tells it that it is down.
        if (!node.isLive()
                && downCutsByAddress.getOrDefault(node.descriptor().peerAddress(), Long.MAX_VALUE) <= expiredCut) {
            uncommitted.metadata().putNode(node.withLease(node.lease().withExpired(true)));
        }
    }

    /** Clears them once the process has reported the changes behind them, or can no longer serve. */
    private void clearRetiredVotes(ClusterNode node) {
        if (node.lease().retiredVoteCount() == 0) {
            missedChangesByNodeId.remove(node.nodeId());
            return;
        }
        MissedChanges missed = missedChangesByNodeId.get(node.nodeId());
        if (missed == null
                || missed.incarnation != node.incarnation()
                || missed.retiredVoteCount != node.lease().retiredVoteCount()) {
            missed = new MissedChanges(node.incarnation(), node.lease().retiredVoteCount(), uncommitted.requireCut());
            missedChangesByNodeId.put(node.nodeId(), missed);
        }
        if (node.isStopped() || node.lease().isExpired() || nodes.getReportedCut(node.nodeId()) >= missed.cutNumber) {
            uncommitted.metadata().putNode(node.withLease(node.lease().withRetiredVoteCount(0)));
            missedChangesByNodeId.remove(node.nodeId());
        }
    }

    private void trackNode(ClusterNode node) {
        if (node.lease().isSuspended()) {
            suspensionCutsByNodeId.computeIfAbsent(node.nodeId(), _ -> uncommitted.requireCut());
        } else {
            suspensionCutsByNodeId.remove(node.nodeId());
        }
        if (node.isLive() || node.isStopped()) {
            downCutsByAddress.remove(node.descriptor().peerAddress());
        } else {
            downCutsByAddress.computeIfAbsent(
                    node.descriptor().peerAddress(),
                    _ -> requireNonNullElseGet(suspensionCutsByNodeId.get(node.nodeId()), uncommitted::requireCut));
        }
        if (node.lease().isNewVoter()) {
            joinCutsByNodeId.computeIfAbsent(node.nodeId(), _ -> uncommitted.requireCut());
        } else {
            joinCutsByNodeId.remove(node.nodeId());
        }
    }

    /**
     * Returns the latest cut that some node of every majority of {@code shardNodes} has, or -1. A node that is cut off may
     * count its majority without the new ones, so these count only while they lack the cut, and with {@code retiredVoteCount}
     * votes of processes that are no longer members.
     */
    private long findQuorumCut(List<ClusterNode> shardNodes, int retiredVoteCount) {
        int informedCount = 0;
        int uninformedCount = shardNodes.size() + retiredVoteCount;
        Comparator<ClusterNode> byCut = Comparator.comparingLong(this::getKnownCut);
        for (ClusterNode node : shardNodes.stream().sorted(byCut.reversed()).toList()) {
            uninformedCount--;
            informedCount += node.lease().isNewVoter() ? 0 : 1;
            if (informedCount >= uninformedCount) {
                return getKnownCut(node);
            }
        }
        return -1;
    }

    /** A stopped process grants nothing, and its successor joins with every cut made so far. */
    private long getKnownCut(ClusterNode node) {
        return node.isStopped() ? uncommitted.latestCut().number() : nodes.getReportedCut(node.nodeId());
    }
}
