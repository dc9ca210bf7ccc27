package io.lockstep.protocol.cluster;

import java.util.List;

/**
 * The content of one heartbeat.
 *
 * @param sequence orders the heartbeats of one incarnation
 * @param cutNumber the latest cut that the node's feed has published
 */
public record NodeStatus(
        int nodeId,
        long incarnation,
        long sequence,
        boolean caughtUp,
        long metadataVersion,
        long cutNumber,
        List<Leadership> ledGroups,
        List<ReplicaProgress> replicas) {
    /**
     * A Raft group that the node leads.
     *
     * @param reachedTargetVersion the {@link GroupPlacement#targetVersion} whose voters are the group's committed and
     *     stable membership, or -1
     */
    public record Leadership(int groupId, long term, int reachedTargetVersion) {}
}
