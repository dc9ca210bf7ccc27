package io.lockstep.controller.leader;

import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.controller.leader.state.MetadataEditor;
import io.lockstep.controller.leader.state.NodeTracker;
import io.lockstep.controller.placement.GroupPlanner;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.GroupPlacement;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps the placement of the Raft groups current: leader hints, finished moves and new targets. */
final class GroupTracker {
    private final Map<Integer, Long> termsByGroupId = new HashMap<>();
    private final MetadataEditor metadata;
    private final NodeTracker nodes;
    private @Nullable ClusterMetadata plannedMetadata;

    GroupTracker(MetadataEditor metadata, NodeTracker nodes) {
        this.metadata = metadata;
        this.nodes = nodes;
    }

    void recordLeadership(int nodeId, FeedMessage.Leadership leadership) {
        if (!nodes.isLive(nodeId) || leadership.term() < termsByGroupId.getOrDefault(leadership.groupId(), 0L)) {
            return;
        }
        termsByGroupId.put(leadership.groupId(), leadership.term());
        GroupPlacement group = metadata.getGroup(leadership.groupId());
        if (group.groupId() != GroupPlacement.CONTROLLER_GROUP_ID) {
            group = group.withLeader(nodeId);
        }
        metadata.putGroup(
                leadership.reachedTargetVersion() == group.targetVersion() ? group.withMoveCompleted() : group);
    }

    void updatePlacement() {
        ClusterMetadata current = metadata.current();
        if (current.equals(plannedMetadata)) {
            return;
        }
        plannedMetadata = current;
        metadata.putGroup(GroupPlanner.planController(current));
        for (GroupPlacement shard : GroupPlanner.planShards(current)) {
            metadata.putGroup(nodes.isLive(shard.leaderId()) ? shard : shard.withLeader(GroupPlacement.NO_LEADER));
        }
    }
}
