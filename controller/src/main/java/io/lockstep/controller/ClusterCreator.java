package io.lockstep.controller;

import io.lockstep.controller.agent.ClusterBootstrap;
import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.controller.placement.GroupPlanner;
import io.lockstep.controller.state.ControllerEntry;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.NodeDescriptor;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.runtime.Endpoint;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Leads a controller whose log is empty: it waits for the initial nodes, then proposes the first placement. */
final class ClusterCreator {
    private final Map<Integer, ClusterNode> nodes = new TreeMap<>();
    private final Endpoint endpoint;
    private final ClusterBootstrap bootstrap;
    private final Consumer<ControllerEntry> log;
    private boolean proposed;

    ClusterCreator(Endpoint endpoint, ClusterBootstrap bootstrap, Consumer<ControllerEntry> log) {
        this.endpoint = endpoint;
        this.bootstrap = bootstrap;
        this.log = log;
    }

    void onJoin(FeedMessage.Join join) {
        // A node with another cluster's data does not count; it is refused once this cluster exists. Nor does a
        // sidecar.
        if (proposed || join.clusterId() != 0 || join.descriptor().isSidecar()) {
            return;
        }
        NodeDescriptor descriptor = join.descriptor();
        nodes.put(
                descriptor.nodeId(),
                new ClusterNode(descriptor, join.incarnation(), ClusterNode.Liveness.RECOVERING, false));
        if (nodes.size() >= bootstrap.initialNodeCount()
                && nodes.keySet().containsAll(bootstrap.seedIds())
                && nodes.values().stream().anyMatch(node -> node.hasRole(Role.SHARD))) {
            proposed = true;
            log.accept(new ControllerEntry.CreateCluster(createMetadata()));
        }
    }

    private ClusterMetadata createMetadata() {
        ClusterSettings settings = bootstrap.settings();
        GroupPlacement controller = GroupPlacement.create(GroupPlacement.CONTROLLER_GROUP_ID, bootstrap.seedIds())
                .withPreferredLeader(GroupPlacement.NO_LEADER)
                .withLeader(endpoint.address().nodeId());

        return new ClusterMetadata(
                endpoint.loop().random().nextLong(1, Long.MAX_VALUE),
                1,
                settings,
                bootstrap.catalog(),
                nodes,
                controller,
                GroupPlanner.placeNewShards(nodes.values(), settings),
                Map.of(),
                Cut.createEmpty(
                        0, bootstrap.catalog().version(), endpoint.loop().wallClockMicros(), settings.shardCount()));
    }
}
