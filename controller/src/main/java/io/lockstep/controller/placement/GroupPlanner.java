package io.lockstep.controller.placement;

import com.google.common.collect.Lists;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.Role;
import java.util.ArrayList;
import java.util.Collection;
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
            shards.add(GroupPlacement.create(shardId, placer.repair(List.of(), settings.replicationFactor())));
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
        // Every cut waits for this leader, so it moves off a slow node, and for no other reason.
        ClusterNode leader = metadata.nodes().get(leaderId);
        return group.withPreferredLeader(group.targetVoters().stream()
                .filter(nodeId -> leader != null && leader.slow() && metadata.isResponsive(nodeId))
                .findFirst()
                .orElse(GroupPlacement.NO_LEADER));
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
        return LeaderPlanner.spreadLeaders(metadata.nodes().values(), shards);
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
}
