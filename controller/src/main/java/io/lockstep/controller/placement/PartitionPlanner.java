package io.lockstep.controller.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Chooses the nodes of each projector or view partition. All dataflows share one layout, so that their frames to a node
 * share a socket write and a key has one owner in every index.
 */
public final class PartitionPlanner {
    public static final int MIN_AUTOMATIC_VIEW_REPLICAS = 2;

    /** In rows per second and replica. Below about 2,500 pages per second, a further replica gains nothing. */
    private static final long MIN_BUSY_LOAD = 75_000;

    /** A move must lower the highest load per replica by this factor, so that it is never undone under the same load. */
    private static final double MIN_GAIN = 1.15;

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
        ReplicaPlacer placer = createPlacer(metadata, role, layout);
        int hostCount =
                (int) metadata.nodes().keySet().stream().filter(placer::mayHost).count();
        int replicaCount = role == Role.PROJECTOR ? settings.projectorReplicas() : settings.viewReplicas();
        List<Integer> counts = replicaCount == ClusterSettings.AUTOMATIC
                ? divideHosts(hostCount, layout)
                : Collections.nCopies(partitionCount, replicaCount);
        for (int partition = 0; partition < partitionCount; partition++) {
            layout.set(
                    partition, placer.repair(layout.get(partition), Math.clamp(hostCount, 1, counts.get(partition))));
        }
        layout.replaceAll(placer::rebalance);
        return layout;
    }

    /**
     * Returns the view layout {@code current}, with one node moved to the partition with the most reads per replica if
     * another partition can spare it. {@code loads} are rows per second, by partition.
     */
    public static List<List<Integer>> moveViewReplica(
            ClusterMetadata metadata, List<List<Integer>> current, long[] loads) {
        boolean isCopying = metadata.nodes().values().stream().anyMatch(node -> node.isLive() && !node.isUp());
        if (metadata.settings().viewReplicas() != ClusterSettings.AUTOMATIC || isCopying) {
            return current;
        }
        double[] liveCounts = current.stream()
                .mapToDouble(
                        nodeIds -> nodeIds.stream().filter(metadata::isLive).count())
                .toArray();
        ToDoubleFunction<Integer> loadPerReplica = partition -> loads[partition] / Math.max(1, liveCounts[partition]);
        ToDoubleFunction<Integer> loadAfterMove = partition -> liveCounts[partition] > MIN_AUTOMATIC_VIEW_REPLICAS
                ? loads[partition] / (liveCounts[partition] - 1)
                : Double.POSITIVE_INFINITY;
        List<Integer> partitions = IntStream.range(0, current.size()).boxed().toList();
        int target = Collections.max(partitions, Comparator.comparingDouble(loadPerReplica));
        int source = Collections.min(partitions, Comparator.comparingDouble(loadAfterMove));
        if (loadPerReplica.applyAsDouble(target)
                < Math.max(MIN_BUSY_LOAD, MIN_GAIN * loadAfterMove.applyAsDouble(source))) {
            return current;
        }
        List<List<Integer>> layout = new ArrayList<>(current);
        ReplicaPlacer placer = createPlacer(metadata, Role.VIEW, layout);
        layout.set(
                source, placer.repair(current.get(source), current.get(source).size() - 1));
        layout.set(
                target, placer.repair(current.get(target), current.get(target).size() + 1));
        return layout;
    }

    /** Returns replica counts that use all hosts. They stay near those of {@code layout}, which reflect the load. */
    private static List<Integer> divideHosts(int hostCount, List<List<Integer>> layout) {
        List<Integer> counts = new ArrayList<>(
                Lists.transform(layout, nodeIds -> Math.max(MIN_AUTOMATIC_VIEW_REPLICAS, nodeIds.size())));
        int missingCount = Math.max(hostCount, MIN_AUTOMATIC_VIEW_REPLICAS * counts.size())
                - counts.stream().mapToInt(Integer::intValue).sum();
        for (int step = Integer.signum(missingCount); missingCount != 0; missingCount -= step) {
            int partition = counts.indexOf(step > 0 ? Collections.min(counts) : Collections.max(counts));
            counts.set(partition, counts.get(partition) + step);
        }
        return counts;
    }

    private static ReplicaPlacer createPlacer(ClusterMetadata metadata, Role role, List<List<Integer>> layout) {
        return new ReplicaPlacer(
                metadata.nodes().values(), role, layout, nodeId -> estimateOtherLoad(metadata, nodeId));
    }

    private static int estimateOtherLoad(ClusterMetadata metadata, int nodeId) {
        int roleCount = requireNonNull(metadata.nodes().get(nodeId))
                .descriptor()
                .roles()
                .size();
        return 2 * roleCount + (metadata.controller().leaderId() == nodeId ? 1 : 0);
    }
}
