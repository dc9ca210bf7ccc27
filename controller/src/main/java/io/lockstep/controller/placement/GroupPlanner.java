package io.lockstep.controller.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.Role;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** Chooses the voters and the preferred leaders of the Raft groups. */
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

    /** Returns the next placement of the controller's group. */
    public static GroupPlacement planController(ClusterMetadata metadata) {
        List<Integer> voters = metadata.controller().targetVoters();
        int leaderId = metadata.controller().leaderId();
        // Of two voters in one zone, the follower moves.
        ReplicaPlacer placer = new ReplicaPlacer(
                metadata.nodes().values(), Role.CONTROLLER, List.of(voters), nodeId -> nodeId == leaderId ? 0 : 1);
        int voterCount = Math.max(voters.size(), metadata.settings().replicationFactor());
        GroupPlacement repaired = retarget(metadata.controller(), placer.repair(voters, voterCount));
        GroupPlacement group = repaired.isMoving() ? repaired : retarget(repaired, placer.rebalance(voters));
        group = group.isMoving() ? group : retarget(group, placer.replaceSlowMajority(voters));
        // Every cut waits for this leader, so it moves off a slow node, and for no other reason.
        ClusterNode leader = metadata.nodes().get(leaderId);
        return group.withPreferredLeader(group.targetVoters().stream()
                .filter(nodeId -> leader != null && leader.isSlow() && metadata.isResponsive(nodeId))
                .max(Comparator.comparingInt(
                        nodeId -> requireNonNull(metadata.nodes().get(nodeId)).capacityPercent()))
                .orElse(GroupPlacement.NO_LEADER));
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

        return LeaderPlanner.spreadLeaders(metadata.nodes().values(), shards);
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

    private static GroupPlacement retarget(GroupPlacement group, List<Integer> voters) {
        return voters.equals(group.targetVoters()) ? group : group.withTargetVoters(voters);
    }
}
