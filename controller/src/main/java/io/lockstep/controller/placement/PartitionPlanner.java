package io.lockstep.controller.placement;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import java.util.ArrayList;
import java.util.List;

/**
 * Chooses the nodes of each projector or view partition. All dataflows share one layout, so that their frames to a node
 * share a socket write and a key has one owner in every index.
 */
public final class PartitionPlanner {
    private static final int MIN_AUTOMATIC_VIEW_REPLICAS = 2;

    private PartitionPlanner() {}

    /** Returns the layout of {@code role} that follows {@code current}. A partition without a usable node is empty. */
    public static List<List<Integer>> planLayout(ClusterMetadata metadata, Role role, List<List<Integer>> current) {
        ClusterSettings settings = metadata.settings();
        int partitionCount = role == Role.PROJECTOR ? settings.projectorPartitions() : settings.viewPartitions();
        List<List<Integer>> layout = new ArrayList<>();
        for (int partition = 0; partition < partitionCount; partition++) {
            // Derived state is rebuilt elsewhere rather than awaited when all its nodes are down.
            boolean usable = current.size() == partitionCount
                    && current.get(partition).stream().anyMatch(metadata::isLive);
            layout.add(usable ? current.get(partition) : List.of());
        }
        ReplicaPlacer placer = new ReplicaPlacer(
                metadata.nodes().values(), role, layout, nodeId -> estimateOtherLoad(metadata, nodeId));
        int hostCount =
                (int) metadata.nodes().keySet().stream().filter(placer::mayHost).count();
        for (int partition = 0; partition < partitionCount; partition++) {
            int replicaCount = role == Role.PROJECTOR ? settings.projectorReplicas() : settings.viewReplicas();
            if (replicaCount == ClusterSettings.AUTOMATIC) {
                replicaCount =
                        Math.max(MIN_AUTOMATIC_VIEW_REPLICAS, Math.ceilDiv(hostCount - partition, partitionCount));
            }
            layout.set(partition, placer.repair(layout.get(partition), Math.clamp(hostCount, 1, replicaCount)));
        }
        layout.replaceAll(placer::rebalance);
        return layout;
    }

    private static int estimateOtherLoad(ClusterMetadata metadata, int nodeId) {
        int roleCount = requireNonNull(metadata.nodes().get(nodeId))
                .descriptor()
                .roles()
                .size();
        return 2 * roleCount + (metadata.controller().leaderId() == nodeId ? 1 : 0);
    }
}
