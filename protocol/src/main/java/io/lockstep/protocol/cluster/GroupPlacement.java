package io.lockstep.protocol.cluster;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where one Raft group runs. A node hosts a replica exactly while it is in {@code hostNodeIds}; the controller removes
 * it from that list only after a committed, stable membership excludes it.
 *
 * @param groupId the shard id, or {@link #CONTROLLER_GROUP_ID}
 * @param voters the last voter set known to be committed
 * @param targetVoters the voter set that the group is moving to
 * @param targetVersion incremented whenever {@code targetVoters} changes
 * @param leaderId a hint, or {@link #NO_LEADER}
 */
public record GroupPlacement(
        int groupId,
        List<Integer> hostNodeIds,
        List<Integer> voters,
        List<Integer> targetVoters,
        int targetVersion,
        int leaderId,
        int preferredLeaderId) {
    public static final int CONTROLLER_GROUP_ID = -1;
    public static final int NO_LEADER = -1;

    /** Returns the placement of a new group whose preferred leader is the first of {@code voters}. */
    public static GroupPlacement create(int groupId, List<Integer> voters) {
        List<Integer> sorted = ImmutableList.sortedCopyOf(voters);
        return new GroupPlacement(groupId, sorted, sorted, sorted, 0, NO_LEADER, voters.getFirst());
    }

    public boolean isMoving() {
        return !hostNodeIds.equals(targetVoters) || !voters.equals(targetVoters);
    }

    public GroupPlacement withTargetVoters(List<Integer> target) {
        List<Integer> hosts = Stream.concat(hostNodeIds.stream(), target.stream())
                .distinct()
                .sorted()
                .toList();
        return new GroupPlacement(
                groupId,
                hosts,
                voters,
                ImmutableList.sortedCopyOf(target),
                targetVersion + 1,
                leaderId,
                preferredLeaderId);
    }

    public GroupPlacement withMoveCompleted() {
        return new GroupPlacement(
                groupId, targetVoters, targetVoters, targetVoters, targetVersion, leaderId, preferredLeaderId);
    }

    public GroupPlacement withLeader(int nodeId) {
        return new GroupPlacement(groupId, hostNodeIds, voters, targetVoters, targetVersion, nodeId, preferredLeaderId);
    }

    public GroupPlacement withPreferredLeader(int nodeId) {
        return new GroupPlacement(groupId, hostNodeIds, voters, targetVoters, targetVersion, leaderId, nodeId);
    }
}
