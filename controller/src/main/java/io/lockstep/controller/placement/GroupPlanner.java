package io.lockstep.controller.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.Role;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;

/** Chooses the voters and the preferred leaders of the Raft groups. */
public final class GroupPlanner {
    /** A move copies a whole shard, so few run at once; more when redundancy is at stake. */
    private static final int MAX_REBALANCING_MOVES = 4;

    private static final int MAX_REPAIR_MOVES = 16;

    private GroupPlanner() {}

    public static List<GroupPlacement> placeNewShards(Collection<ClusterNode> nodes, ClusterSettings settings) {
        ReplicaPlacer placer = new ReplicaPlacer(nodes, Role.SHARD, List.of(), _ -> 0);
        List<GroupPlacement> shards = new ArrayList<>();
        for (int shardId = 0; shardId < settings.shardCount(); shardId++) {
            List<Integer> voters = placer.repair(List.of(), settings.replicationFactor());
            shards.add(GroupPlacement.create(shardId, voters).withPreferredLeader(GroupPlacement.NO_LEADER));
        }
        return spreadLeaders(shards);
    }

    /** Returns the next placement of the controller's group. */
    public static GroupPlacement planController(ClusterMetadata metadata) {
        List<Integer> voters = metadata.controller().targetVoters();
        ReplicaPlacer placer = new ReplicaPlacer(metadata.nodes().values(), Role.CONTROLLER, List.of(voters), _ -> 0);
        int voterCount = Math.max(voters.size(), metadata.settings().replicationFactor());
        return retarget(metadata.controller(), placer.repair(voters, voterCount));
    }

    /** Returns the next placement of every shard. */
    public static List<GroupPlacement> planShards(ClusterMetadata metadata) {
        List<GroupPlacement> shards = new ArrayList<>(metadata.shards());
        ReplicaPlacer placer = new ReplicaPlacer(
                metadata.nodes().values(), Role.SHARD, Lists.transform(shards, GroupPlacement::targetVoters), _ -> 0);
        int replicationFactor = metadata.settings().replicationFactor();
        // A move whose target has died must be redirected whatever the limit.
        shards.replaceAll(shard ->
                shard.isMoving() ? retarget(shard, placer.repair(shard.targetVoters(), replicationFactor)) : shard);
        startMoves(shards, MAX_REPAIR_MOVES, voters -> placer.repair(voters, replicationFactor));
        startMoves(shards, MAX_REBALANCING_MOVES, placer::rebalance);
        return spreadLeaders(shards);
    }

    private static void startMoves(
            List<GroupPlacement> shards, int maxMoveCount, UnaryOperator<List<Integer>> planner) {
        long moveCount = shards.stream().filter(GroupPlacement::isMoving).count();
        for (int shardId = 0; shardId < shards.size() && moveCount < maxMoveCount; shardId++) {
            GroupPlacement shard = shards.get(shardId);
            if (!shard.isMoving() && shard.leaderId() != GroupPlacement.NO_LEADER) {
                shards.set(shardId, retarget(shard, planner.apply(shard.targetVoters())));
                moveCount += shards.get(shardId).isMoving() ? 1 : 0;
            }
        }
    }

    private static GroupPlacement retarget(GroupPlacement group, List<Integer> voters) {
        return voters.equals(group.targetVoters()) ? group : group.withTargetVoters(voters);
    }

    private static List<GroupPlacement> spreadLeaders(List<GroupPlacement> shards) {
        Multiset<Integer> leaderCounts =
                HashMultiset.create(Lists.transform(shards, GroupPlacement::preferredLeaderId));
        List<GroupPlacement> result = new ArrayList<>();
        for (GroupPlacement shard : shards) {
            int current = shard.preferredLeaderId();
            int best = Collections.min(shard.targetVoters(), Comparator.comparingInt(leaderCounts::count));
            if (shard.targetVoters().contains(current) && leaderCounts.count(current) <= leaderCounts.count(best) + 1) {
                result.add(shard);
            } else {
                leaderCounts.remove(current);
                leaderCounts.add(best);
                result.add(shard.withPreferredLeader(best));
            }
        }
        return result;
    }
}
