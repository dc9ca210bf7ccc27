package io.lockstep.controller.leader;

import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.NodeDescriptor;
import io.lockstep.runtime.Message;
import java.util.List;

/** Tells a silent node where the controller is, which its seeds and its disk may no longer say. */
public record LeaderAnnouncement(List<Integer> voterIds, List<NodeDescriptor> hosts) implements Message {
    static LeaderAnnouncement create(ClusterMetadata metadata) {
        return new LeaderAnnouncement(metadata.controller().voters(), metadata.listControllerHosts());
    }
}
