package io.lockstep.controller.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.GroupPlacement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Chooses preferred leaders so that the responsive nodes lead equally many shards, and the others as few as possible. */
final class LeaderPlanner {
    /** A node that took more than this multiple of the mean from a slow one would become slow itself. */
    private static final double MAX_SHARE = 1.5;

    private final Map<Integer, ClusterNode> nodes;
    private final Multiset<Integer> leaderCounts;
    private final int maxLeaderCount;

    private LeaderPlanner(Collection<ClusterNode> nodes, List<GroupPlacement> shards) {
        this.nodes = Maps.uniqueIndex(nodes, ClusterNode::nodeId);
        leaderCounts = HashMultiset.create(Lists.transform(shards, GroupPlacement::preferredLeaderId));
        long voterCount = shards.stream()
                .flatMap(shard -> shard.targetVoters().stream())
                .distinct()
                .count();
        maxLeaderCount = (int) Math.ceil(MAX_SHARE * shards.size() / voterCount);
    }

    static List<GroupPlacement> spreadLeaders(Collection<ClusterNode> nodes, List<GroupPlacement> shards) {
        LeaderPlanner planner = new LeaderPlanner(nodes, shards);
        List<GroupPlacement> result = new ArrayList<>();
        for (GroupPlacement shard : shards) {
            int leaderId = planner.chooseLeader(shard);
            planner.leaderCounts.remove(shard.preferredLeaderId());
            planner.leaderCounts.add(leaderId);
            result.add(leaderId == shard.preferredLeaderId() ? shard : shard.withPreferredLeader(leaderId));
        }
        return result;
    }

    private int chooseLeader(GroupPlacement shard) {
        int currentId = shard.preferredLeaderId();
        int bestId = Collections.min(
                shard.targetVoters(),
                Comparator.comparing(this::isDown)
                        .thenComparing(nodeId -> isSlow(nodeId) || leaderCounts.count(nodeId) >= maxLeaderCount)
                        .thenComparingInt(leaderCounts::count));
        if (!shard.targetVoters().contains(currentId)) {
            return bestId;
        }
        if (isDown(bestId)) {
            return currentId;
        }
        boolean isMoreEven = leaderCounts.count(bestId) + 1 < leaderCounts.count(currentId);
        boolean shouldMove = isSlow(bestId)
                ? isMoreEven && leaderCounts.count(currentId) > maxLeaderCount
                : isMoreEven || (isSlow(currentId) && leaderCounts.count(bestId) < maxLeaderCount);
        return shouldMove || isDown(currentId) ? bestId : currentId;
    }

    private boolean isDown(int nodeId) {
        ClusterNode node = nodes.get(nodeId);
        return node == null || !node.isLive();
    }

    private boolean isSlow(int nodeId) {
        ClusterNode node = nodes.get(nodeId);
        return node != null && node.slow();
    }
}
