package io.lockstep.controller.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.SetMultimap;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.Role;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Chooses the voters and the leader of the controller's group. Every cut crosses the leader's link four times and a follower's
 * twice, and a voter has little state, so they move to the nodes whose links are fastest. See journal/design/packet-budget.md.
 */
public final class ControllerPlanner {
    /** Above the delay that the controller's own messages add to a node, so that a move does not cause the next one. */
    private static final double MIN_GAIN_FACTOR = 1.6;

    private final ClusterMetadata metadata;
    private final LinkDelays delays;
    private final SetMultimap<Integer, Role> hostedRoles;
    private final int leaderId;

    private ControllerPlanner(ClusterMetadata metadata, LinkDelays delays) {
        this.metadata = metadata;
        this.delays = delays;
        this.hostedRoles = metadata.listHostedRoles();
        this.leaderId = metadata.controller().leaderId();
    }

    /** Returns the next placement. {@code isLeaderImpaired} tells whether less other work cannot help the leader's machine. */
    public static GroupPlacement planGroup(ClusterMetadata metadata, LinkDelays delays, boolean isLeaderImpaired) {
        ControllerPlanner planner = new ControllerPlanner(metadata, delays);
        GroupPlacement group = planner.planVoters();
        return group.withPreferredLeader(planner.chooseLeader(group.targetVoters(), isLeaderImpaired));
    }

    private GroupPlacement planVoters() {
        List<Integer> voters = metadata.controller().targetVoters();
        // Of two voters in one zone, the follower moves.
        ReplicaPlacer placer = new ReplicaPlacer(
                metadata.nodes().values(),
                Role.CONTROLLER,
                List.of(voters),
                nodeId -> nodeId == leaderId ? 0 : hasProjectors(nodeId) ? 2 : 1);
        int voterCount = Math.max(voters.size(), metadata.settings().replicationFactor());
        GroupPlacement group = GroupPlanner.retarget(metadata.controller(), placer.repair(voters, voterCount));
        group = group.isMoving() ? group : GroupPlanner.retarget(group, placer.rebalance(voters));
        group = group.isMoving() ? group : GroupPlanner.retarget(group, placer.replaceSlowMajority(voters));
        return group.isMoving() ? group : GroupPlanner.retarget(group, replaceDelayedFollower(placer, voters));
    }

    private List<Integer> replaceDelayedFollower(ReplicaPlacer placer, List<Integer> voters) {
        List<Integer> fastestIds = sortByDelay(metadata.nodes().keySet().stream()
                .filter(nodeId -> placer.mayHost(nodeId) && hasFullCapacity(nodeId) && !hasProjectors(nodeId)));
        for (int followerId : sortByDelay(voters.stream().filter(nodeId -> nodeId != leaderId))
                .reversed()) {
            List<Integer> fasterIds = fastestIds.stream()
                    .filter(nodeId -> isMuchFaster(nodeId, followerId))
                    .toList();
            List<Integer> result = placer.replaceNode(voters, followerId, fasterIds);
            if (!result.equals(voters)) {
                return result;
            }
        }
        return voters;
    }

    /**
     * Every cut waits for a change of the leader, and its own work would delay the next node too. So it is the last work to leave a
     * slow node.
     */
    private int chooseLeader(List<Integer> voters, boolean isLeaderImpaired) {
        if (isLeaderImpaired) {
            return voters.stream()
                    .filter(metadata::isResponsive)
                    .max(Comparator.comparingInt(nodeId ->
                            requireNonNull(metadata.nodes().get(nodeId)).capacityPercent()))
                    .orElse(GroupPlacement.NO_LEADER);
        }
        return sortByDelay(voters.stream().filter(this::hasFullCapacity)).stream()
                .filter(nodeId -> delays.isAlwaysFaster(nodeId, leaderId, MIN_GAIN_FACTOR))
                .findFirst()
                .orElse(GroupPlacement.NO_LEADER);
    }

    /** Such a node has the most traffic, and its projectors would leave a new voter, which copies their state. */
    private boolean hasProjectors(int nodeId) {
        return hostedRoles.containsEntry(nodeId, Role.PROJECTOR);
    }

    private boolean hasFullCapacity(int nodeId) {
        ClusterNode node = metadata.nodes().get(nodeId);
        return node != null && node.isUp() && node.capacityPercent() == 100;
    }

    /** No voter moves to a node with projectors, so leaving one cannot cause the next move. */
    private boolean isMuchFaster(int nodeId, int otherId) {
        return delays.isAlwaysFaster(
                nodeId, otherId, hasProjectors(otherId) && !hasProjectors(nodeId) ? 1 : MIN_GAIN_FACTOR);
    }

    private List<Integer> sortByDelay(Stream<Integer> nodeIds) {
        return nodeIds.sorted(Comparator.comparingLong(delays::sumDelayNanos)).toList();
    }
}
