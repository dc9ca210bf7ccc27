package io.lockstep.controller.placement;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.Role;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Chooses the voters and the preferred leaders of the shards. */
public final class GroupPlanner {
    /** A move copies a whole shard, so few run at once; more when redundancy is at stake. */
    private static final int MAX_REBALANCING_MOVES = 4;

    private static final int MAX_REPAIR_MOVES = 16;

    private GroupPlanner() {}

    public static List<GroupPlacement> placeNewShards(Collection<ClusterNode> nodes, ClusterSettings settings) {
        List<GroupPlacement> shards = new ArrayList<>();
        for (List<Integer> voters :
                ShardLayoutPlanner.planLayout(ShardLayoutPlanner.listHosts(nodes), settings, List.of())) {
            shards.add(GroupPlacement.create(shards.size(), voters));
        }

        return LeaderPlanner.assignLeaders(nodes, shards);
    }

    /** Returns the next placement of every shard on its way to {@code layout}. Unless {@code mayRebalance}, only repairs start. */
    public static List<GroupPlacement> planShards(
            ClusterMetadata metadata, List<List<Integer>> layout, boolean mayRebalance) {
        List<GroupPlacement> shards = new ArrayList<>(metadata.shards());
        ReplicaPlacer placer = new ReplicaPlacer(
                metadata.nodes().values(), Role.SHARD, Lists.transform(shards, GroupPlacement::targetVoters), _ -> 0);
        int replicationFactor = metadata.settings().replicationFactor();
        Function<GroupPlacement, List<Integer>> repair =
                shard -> placer.repair(shard.targetVoters(), replicationFactor, layout.get(shard.groupId()));
        // A move whose target has died must be redirected whatever the limit.
        shards.replaceAll(shard -> shard.isMoving() ? retarget(shard, repair.apply(shard)) : shard);
        startMoves(shards, MAX_REPAIR_MOVES, repair);
        if (mayRebalance) {
            startMoves(
                    shards,
                    MAX_REBALANCING_MOVES,
                    shard -> placer.moveToward(shard.targetVoters(), layout.get(shard.groupId())));
        }

        return LeaderPlanner.spreadLeaders(metadata.nodes().values(), listBusyProjectorNodes(metadata), shards);
    }

    private static Set<Integer> listBusyProjectorNodes(ClusterMetadata metadata) {
        return PartitionCounts.hasBusyProjectors(metadata)
                ? ImmutableSet.copyOf(Multimaps.filterValues(metadata.listHostedRoles(), Role.PROJECTOR::equals)
                        .keySet())
                : Set.of();
    }

    private static void startMoves(
            List<GroupPlacement> shards, int maxMoveCount, Function<GroupPlacement, List<Integer>> planner) {
        long moveCount = shards.stream().filter(GroupPlacement::isMoving).count();
        for (int shardId = 0; shardId < shards.size() && moveCount < maxMoveCount; shardId++) {
            GroupPlacement shard = shards.get(shardId);
            if (!shard.isMoving() && shard.leaderId() != GroupPlacement.NO_LEADER) {
                shards.set(shardId, retarget(shard, planner.apply(shard)));
                moveCount += shards.get(shardId).isMoving() ? 1 : 0;
            }
        }
    }

    static GroupPlacement retarget(GroupPlacement group, List<Integer> voters) {
        return voters.equals(group.targetVoters()) ? group : group.withTargetVoters(voters);
    }
}
