package io.lockstep.controller.leader.dataflow;

import io.lockstep.controller.placement.PartitionPlanner;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/** Refuses the partition and replica counts whose fixed memory, over all dataflows, would not fit a node. */
public final class PartitionLimits {
    private static final int NODE_BYTES_PER_PARTITION_BYTE = 8;

    // The measured heap of an empty replica, and of a projector replica's state for one view partition.
    private static final long VIEW_REPLICA_BYTES = 32 << 10;
    private static final long PROJECTOR_REPLICA_BYTES = 90 << 10;
    private static final long DESTINATION_BYTES = 512;

    private PartitionLimits() {}

    /** Checks a successor of the current settings. Those that are already above the limit may always be lowered. */
    public static void checkSettings(ClusterMetadata metadata, ClusterSettings next) {
        long dataflowCount = Math.max(1, CatalogLimits.countDataflows(metadata.catalog()));
        for (ClusterNode node : listHosts(metadata)) {
            long bytes = estimateBytes(metadata, next, node);
            if (bytes > estimateBytes(metadata, metadata.settings(), node)) {
                checkBytes(node, dataflowCount, bytes);
            }
        }
    }

    static boolean areSettingsAllowed(ClusterMetadata metadata, ClusterSettings next) {
        try {
            checkSettings(metadata, next);
            return true;
        } catch (SqlException _) {
            return false;
        }
    }

    static void checkDataflowCount(ClusterMetadata metadata, long dataflowCount) {
        for (ClusterNode node : listHosts(metadata)) {
            checkBytes(node, dataflowCount, estimateBytes(metadata, metadata.settings(), node));
        }
    }

    private static void checkBytes(ClusterNode node, long dataflowCount, long bytesPerDataflow) {
        long maxBytes = node.descriptor().memoryBytes() / NODE_BYTES_PER_PARTITION_BYTE;
        if (dataflowCount * bytesPerDataflow > maxBytes) {
            throw new SqlException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "the partitions of %d views and indexes would take %d bytes on node %d, but the limit is %d"
                                    .formatted(
                                            dataflowCount, dataflowCount * bytesPerDataflow, node.nodeId(), maxBytes))
                    .withHint("Use fewer view_partitions or projector_partitions, or more or larger nodes.");
        }
    }

    /** Returns the smallest node of each set of roles, among those whose memory is known. */
    private static List<ClusterNode> listHosts(ClusterMetadata metadata) {
        return List.copyOf(metadata.nodes().values().stream()
                .filter(node -> node.descriptor().memoryBytes() > 0 && !isLeaving(node))
                .collect(Collectors.toMap(
                        node -> node.descriptor().roles(),
                        node -> node,
                        BinaryOperator.minBy(Comparator.comparingLong(
                                node -> node.descriptor().memoryBytes())),
                        LinkedHashMap::new))
                .values());
    }

    /** Returns the bytes for one dataflow, without its first partitions, which {@link CatalogLimits} covers. */
    private static long estimateBytes(ClusterMetadata metadata, ClusterSettings settings, ClusterNode node) {
        int viewReplicas = settings.viewReplicas() == ClusterSettings.AUTOMATIC
                ? PartitionPlanner.MIN_AUTOMATIC_VIEW_REPLICAS
                : settings.viewReplicas();
        long viewCount = countReplicas(metadata, node, Role.VIEW, settings.chosenViewPartitions(), viewReplicas);
        long projectorCount = countReplicas(
                metadata, node, Role.PROJECTOR, settings.chosenProjectorPartitions(), settings.projectorReplicas());
        return Math.max(0, viewCount - 1) * VIEW_REPLICA_BYTES
                + Math.max(0, projectorCount - 1) * PROJECTOR_REPLICA_BYTES
                + projectorCount * (settings.chosenViewPartitions() - 1) * DESTINATION_BYTES;
    }

    /** Returns the share of {@code node} after the loss of one other node with {@code role}. */
    private static long countReplicas(
            ClusterMetadata metadata, ClusterNode node, Role role, int partitionCount, int replicaCount) {
        long hostCount = metadata.nodes().values().stream()
                .filter(host -> host.hasRole(role) && !isLeaving(host))
                .count();
        return node.hasRole(role)
                ? Math.min(
                        partitionCount, Math.ceilDiv((long) partitionCount * replicaCount, Math.max(1, hostCount - 1)))
                : 0;
    }

    private static boolean isLeaving(ClusterNode node) {
        return node.draining() || node.liveness() == ClusterNode.Liveness.DEAD;
    }
}
