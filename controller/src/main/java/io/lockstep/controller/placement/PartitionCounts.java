package io.lockstep.controller.placement;

import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import java.util.List;

/** Derives the automatic partition counts from the nodes. See journal/design/partition-counts.md. */
public final class PartitionCounts {
    private static final int NODES_PER_VIEW_PARTITION = 3;

    /** On 24 nodes, twice as many partitions loaded data faster, but sent 60% more frames and delayed token reads. */
    private static final int NODES_PER_PROJECTOR_PARTITION = 6;

    /** So few partitions exchange few messages, and fewer would slow down builds. */
    private static final int MIN_PARTITIONED_PROJECTOR_COUNT = 4;

    /** On six nodes, two partitions took a third more CPU time than one, for forwarded reads and exchanges. */
    private static final int MIN_PARTITIONED_SERVER_COUNT = 12;

    /** The messages of an exchange grow with the square of the count. */
    private static final int MAX_PROJECTOR_PARTITIONS = 32;

    private PartitionCounts() {}

    /** Returns the nodes that count. A dead one does until it is removed, so that no failure causes a rebuild. */
    public static List<ClusterNode> listServers(ClusterMetadata metadata) {
        return metadata.nodes().values().stream()
                .filter(node -> !node.draining()
                        && (node.hasRole(Role.SHARD) || node.hasRole(Role.PROJECTOR) || node.hasRole(Role.VIEW)))
                .toList();
    }

    /** Returns the settings with the counts that suit the nodes. While dataflows exist, a count changes only if it is far off. */
    public static ClusterSettings chooseCounts(ClusterMetadata metadata) {
        ClusterSettings settings = metadata.settings();
        List<ClusterNode> servers = listServers(metadata);
        int viewHostCount = countHosts(servers, Role.VIEW);
        int projectorHostCount = countHosts(servers, Role.PROJECTOR);
        int viewCount = Math.clamp(viewHostCount / NODES_PER_VIEW_PARTITION, 1, ClusterSettings.MAX_VIEW_PARTITIONS);
        int projectorCount = Integer.highestOneBit(Math.clamp(
                Math.min(
                        Math.max(MIN_PARTITIONED_PROJECTOR_COUNT, servers.size() / NODES_PER_PROJECTOR_PARTITION),
                        projectorHostCount / settings.projectorReplicas()),
                1,
                Math.min(MAX_PROJECTOR_PARTITIONS, settings.shardCount())));
        if (servers.size() < MIN_PARTITIONED_SERVER_COUNT) {
            viewCount = 1;
            projectorCount = 1;
        }
        return metadata.dataflows().isEmpty()
                ? settings.withChosenPartitions(viewCount, projectorCount)
                : settings.withChosenPartitions(
                        applyHysteresis(settings.chosenViewPartitions(), viewCount, viewHostCount),
                        applyHysteresis(settings.chosenProjectorPartitions(), projectorCount, projectorHostCount));
    }

    /** Returns whether the cluster is so large that the projectors, at its full load, delay the other roles of their nodes. */
    static boolean hasBusyProjectors(ClusterMetadata metadata) {
        return listServers(metadata).size() >= MIN_PARTITIONED_SERVER_COUNT
                && metadata.settings().chosenProjectorPartitions() > 1;
    }

    /** A change rebuilds every index. It pays once the count doubles, or the partitions no longer have two nodes each. */
    private static int applyHysteresis(int currentCount, int idealCount, int hostCount) {
        return idealCount >= 2 * currentCount || hostCount < 2 * currentCount ? idealCount : currentCount;
    }

    private static int countHosts(List<ClusterNode> servers, Role role) {
        return (int) servers.stream().filter(node -> node.hasRole(role)).count();
    }
}
