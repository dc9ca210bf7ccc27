package io.lockstep.controller.feed;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.runtime.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The tree over the live nodes, which each node derives from the metadata. Below the first level a node has two
 * parents and takes each cut from whichever delivers it first, so one dead or slow relay delays nobody. Sidecars are
 * leaves of the servers, so that no node depends on one, or changes its parents when one joins.
 */
public final class RelayTree {
    static final int FIRST_LEVEL_SIZE = 24;

    /** Each pair of relays shares this many children. */
    static final int FAN_OUT = 16;

    private final ClusterMetadata metadata;
    private final int leaderId;
    private final List<Integer> nodeIds;

    public RelayTree(ClusterMetadata metadata) {
        this.metadata = metadata;
        leaderId = metadata.controller().leaderId();
        nodeIds = metadata.nodes().values().stream()
                .filter(node -> node.nodeId() != leaderId && !node.descriptor().isSidecar())
                .sorted(Comparator.comparingInt(RelayTree::computeRank))
                .map(ClusterNode::nodeId)
                .collect(Collectors.toCollection(ArrayList::new));
        // A relay that is down trades positions with a leaf, so that no other node needs new connections.
        int leafIndex = nodeIds.size() - 1;
        int relayCount = Math.max(FIRST_LEVEL_SIZE, nodeIds.size() / (FAN_OUT / 2));
        for (int index = 0; index < relayCount; index++) {
            while (index < leafIndex && !metadata.isLive(nodeIds.get(index))) {
                Collections.swap(nodeIds, index, leafIndex--);
            }
        }
    }

    /** Returns the nodes whose parent is the controller. */
    public List<Integer> listFirstLevel() {
        return ImmutableList.<Integer>builder()
                .add(leaderId)
                .addAll(Iterables.limit(nodeIds, FIRST_LEVEL_SIZE))
                .build();
    }

    /** Returns the parents of {@code nodeId}, starting with the one that should carry its status. */
    public List<Address> listParents(int nodeId) {
        ClusterNode node = metadata.nodes().get(nodeId);
        if (node != null && node.descriptor().isSidecar()) {
            return listSidecarParents(node.descriptor().sidecarNumber());
        }
        int index = nodeIds.indexOf(nodeId);
        if (index < FIRST_LEVEL_SIZE) {
            return List.of(Service.CONTROLLER.addressOn(leaderId));
        }
        int parentIndex = (index - FIRST_LEVEL_SIZE) / (FAN_OUT / 2);
        return List.of(
                Service.CLUSTER_FEED.addressOn(nodeIds.get(parentIndex)),
                Service.CLUSTER_FEED.addressOn(nodeIds.get(parentIndex ^ 1)));
    }

    private List<Address> listSidecarParents(int sidecarNumber) {
        List<Integer> serverIds = nodeIds.stream().filter(metadata::isLive).toList();
        if (serverIds.size() < 2) {
            return List.of(Service.CONTROLLER.addressOn(leaderId));
        }
        return List.of(
                Service.CLUSTER_FEED.addressOn(serverIds.get(sidecarNumber % serverIds.size())),
                Service.CLUSTER_FEED.addressOn(serverIds.get((sidecarNumber + 1) % serverIds.size())));
    }

    /** Projectors are the busiest nodes and every view waits for them, so they come last, as leaves. */
    private static int computeRank(ClusterNode node) {

        if (node.hasRole(Role.CONTROLLER)) {
            return 0;
        }
        return node.hasRole(Role.PROJECTOR) ? 2 : 1;
    }
}
