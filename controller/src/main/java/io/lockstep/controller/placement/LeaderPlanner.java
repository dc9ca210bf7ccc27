package io.lockstep.controller.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.math.DoubleMath;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.GroupPlacement;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Chooses preferred leaders so that nodes lead shards in proportion to the capacity that their projectors leave. */
final class LeaderPlanner {
    /** A node that took more than this multiple of the mean from a slow one would become slow itself. */
    private static final double MAX_SHARE = 1.5;

    /** At the full load, such nodes took twice as long to commit; see journal/design/placement.md. */
    private static final double PROJECTOR_NODE_SHARE = 0.5;

    private final Map<Integer, ClusterNode> nodes;
    private final Set<Integer> projectorNodeIds;
    private final List<GroupPlacement> shards;
    private final Multiset<Integer> leaderCounts;
    private final int maxLeaderCount;

    private LeaderPlanner(Collection<ClusterNode> nodes, Set<Integer> projectorNodeIds, List<GroupPlacement> shards) {
        this.projectorNodeIds = projectorNodeIds;
        this.nodes = Maps.uniqueIndex(nodes, ClusterNode::nodeId);
        this.shards = new ArrayList<>(shards);
        leaderCounts = HashMultiset.create(Lists.transform(shards, GroupPlacement::preferredLeaderId));
        long voterCount = shards.stream()
                .flatMap(shard -> shard.targetVoters().stream())
                .distinct()
                .count();
        // Where each node leads one shard, a second one overloads it; see journal/design/stragglers.md.
        maxLeaderCount =
                Math.max(1, DoubleMath.roundToInt(MAX_SHARE * shards.size() / voterCount, RoundingMode.HALF_DOWN));
    }

    /** Returns the most even assignment. It may change many leaders, which costs nothing in a new cluster. */
    static List<GroupPlacement> assignLeaders(Collection<ClusterNode> nodes, List<GroupPlacement> shards) {
        LeaderPlanner planner = new LeaderPlanner(nodes, Set.of(), spreadLeaders(nodes, Set.of(), shards));
        boolean hasImproved = true;
        while (hasImproved) {
            hasImproved = false;
            for (int nodeId : planner.nodes.keySet()) {
                hasImproved |= planner.shiftLeadership(
                        nodeId, planner.leaderCounts.count(nodeId) - 2, new HashSet<>(Set.of(nodeId)));
            }
        }
        return planner.shards;
    }

    /** Changes the leader of a shard only if that alone is an improvement. */
    static List<GroupPlacement> spreadLeaders(
            Collection<ClusterNode> nodes, Set<Integer> projectorNodeIds, List<GroupPlacement> shards) {
        LeaderPlanner planner = new LeaderPlanner(nodes, projectorNodeIds, shards);
        shards.forEach(shard -> planner.setLeader(shard, planner.chooseLeader(shard)));
        return planner.shards;
    }

    /** Passes one leadership along a chain of shards, if that reaches a node with at most {@code maxTargetCount}. */
    private boolean shiftLeadership(int sourceId, int maxTargetCount, Set<Integer> visitedIds) {
        for (GroupPlacement shard : shards) {
            for (int nodeId : shard.preferredLeaderId() == sourceId ? shard.targetVoters() : List.<Integer>of()) {
                if (visitedIds.add(nodeId)
                        && (leaderCounts.count(nodeId) <= maxTargetCount
                                || shiftLeadership(nodeId, maxTargetCount, visitedIds))) {
                    setLeader(shard, nodeId);
                    return true;
                }
            }
        }
        return false;
    }

    private void setLeader(GroupPlacement shard, int nodeId) {
        if (nodeId != shard.preferredLeaderId()) {
            leaderCounts.remove(shard.preferredLeaderId());
            leaderCounts.add(nodeId);
            shards.set(shard.groupId(), shard.withPreferredLeader(nodeId));
        }
    }

    private int chooseLeader(GroupPlacement shard) {
        int currentId = shard.preferredLeaderId();
        int bestId = Collections.min(
                shard.targetVoters(),
                Comparator.comparing(this::isDown)
                        .thenComparingDouble(nodeId -> computeLoad(nodeId, leaderCounts.count(nodeId) + 1))
                        .thenComparing(nodeId -> nodeId != shard.leaderId()));
        if (!shard.targetVoters().contains(currentId)) {
            return bestId;
        }
        boolean isImprovement = isDown(currentId)
                || computeLoad(bestId, leaderCounts.count(bestId) + 1)
                        < computeLoad(currentId, leaderCounts.count(currentId));
        return isImprovement && !isDown(bestId) ? bestId : currentId;
    }

    /**
     * Returns the leaderships per capacity. A count above {@link #maxLeaderCount} is worse than any below it. A leadership on a
     * node without capacity is worse still, unless nodes lead only one shard each.
     */
    private double computeLoad(int nodeId, int leaderCount) {
        ClusterNode node = nodes.get(nodeId);
        int capacityPercent = node == null ? 0 : node.capacityPercent();
        if (capacityPercent == 0 && maxLeaderCount > 1) {
            return (shards.size() + 1.0) * leaderCount;
        }
        double share = projectorNodeIds.contains(nodeId) ? PROJECTOR_NODE_SHARE : 1;
        return leaderCount > maxLeaderCount ? leaderCount : leaderCount / Math.max(1, share * capacityPercent);
    }

    private boolean isDown(int nodeId) {
        ClusterNode node = nodes.get(nodeId);
        return node == null || !node.isLive();
    }
}
