package io.lockstep.controller.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the nodes of each projector or view partition. All dataflows share one layout, so that their frames to a node
 * share a socket write and a key has one owner in every index.
 */
public final class PartitionPlanner {
    public static final int MIN_AUTOMATIC_VIEW_REPLICAS = 2;

    /** In rows per second and replica. Below about 2,500 pages per second, a further replica gains nothing. */
    private static final long MIN_BUSY_LOAD = 75_000;

    /** A move must lower the highest load per replica by this factor, so that ordinary skew moves nothing. */
    private static final double MIN_GAIN = 1.5;

    /** Substitutes are dropped once the nodes of the layout have returned. */
    private static final int MAX_SUBSTITUTE_COUNT = 2;

    private record ReplicaMove(int sourcePartition, int targetPartition) {}

    private PartitionPlanner() {}

    /**
     * Returns the layout of {@code role} that follows {@code current}. A node that is down keeps its partitions until it is
     * dead. Unless {@code mayRebalance}, a partition gets further nodes only if it has too few.
     */
    public static List<List<Integer>> planLayout(
            ClusterMetadata metadata, Role role, List<List<Integer>> current, boolean mayRebalance) {
        ClusterSettings settings = metadata.settings();
        int partitionCount =
                role == Role.PROJECTOR ? settings.chosenProjectorPartitions() : settings.chosenViewPartitions();
        boolean isNew = current.size() != partitionCount;
        List<List<Integer>> layout = new ArrayList<>(isNew ? Collections.nCopies(partitionCount, List.of()) : current);
        ReplicaPlacer placer = createPlacer(metadata, role, layout);
        List<Integer> hostIds =
                metadata.nodes().keySet().stream().filter(placer::mayHost).toList();
        int hostCount = hostIds.size();
        boolean mayGrow = isNew || (mayRebalance && hostIds.stream().allMatch(metadata::isLive));

        int replicaCount = role == Role.PROJECTOR ? settings.projectorReplicas() : settings.viewReplicas();
        List<Integer> counts = replicaCount == ClusterSettings.AUTOMATIC
                ? divideHosts(
                        hostCount,
                        Lists.transform(layout, nodeIds ->
                                (int) nodeIds.stream().filter(placer::mayHost).count()),
                        mayGrow)
                : Collections.nCopies(partitionCount, replicaCount);
        // The partitions that shrink go first, so that the others can take their nodes.
        List<Integer> partitions = IntStream.range(0, partitionCount)
                .boxed()
                .sorted(Comparator.comparing(partition -> counts.get(partition)
                        >= layout.get(partition).stream()
                                .filter(placer::mayHost)
                                .count()))
                .toList();
        for (int partition : partitions) {
            layout.set(
                    partition, placer.repair(layout.get(partition), Math.clamp(hostCount, 1, counts.get(partition))));
        }
        if (isNew || mayRebalance) {
            layout.replaceAll(placer::rebalance);
        }
        return layout;
    }

    /** Returns the live nodes of {@code layout}, and substitutes for the partitions that have none. It is empty where there are no substitutes. */
    public static List<List<Integer>> selectLiveNodes(ClusterMetadata metadata, Role role, List<List<Integer>> layout) {
        List<List<Integer>> liveIds = layout.stream()
                .map(nodeIds -> nodeIds.stream().filter(metadata::isLive).toList())
                .toList();
        if (liveIds.stream().noneMatch(List::isEmpty)) {
            return liveIds;
        }
        ReplicaPlacer placer = createPlacer(metadata, role, liveIds);
        return IntStream.range(0, layout.size())
                .mapToObj(partition -> liveIds.get(partition).isEmpty()
                        ? placer.repair(
                                List.of(), Math.min(layout.get(partition).size(), MAX_SUBSTITUTE_COUNT))
                        : liveIds.get(partition))
                .toList();
    }

    /**
     * Returns the view layout {@code current}, with nodes moved to the partitions with the most reads per replica as far as
     * the others can spare them. {@code loads} are rows per second, by partition.
     */
    public static List<List<Integer>> balanceReads(
            ClusterMetadata metadata, List<List<Integer>> current, long[] loads) {
        List<List<Integer>> layout = new ArrayList<>(current);
        ReplicaPlacer placer = createPlacer(metadata, Role.VIEW, layout);
        for (ReplicaMove move = findReplicaMove(layout, loads); move != null; move = findReplicaMove(layout, loads)) {
            List<Integer> sourceIds = layout.get(move.sourcePartition());
            List<Integer> targetIds = layout.get(move.targetPartition());
            layout.set(move.sourcePartition(), placer.repair(sourceIds, sourceIds.size() - 1));
            layout.set(move.targetPartition(), placer.repair(targetIds, targetIds.size() + 1));
        }
        return layout;
    }

    /** Returns the projector layout {@code current} with a node at full capacity in each of {@code slowSets}, where there is one. */
    public static List<List<Integer>> replaceSlowProjectors(
            ClusterMetadata metadata, List<List<Integer>> current, List<List<Integer>> slowSets) {
        ReplicaPlacer placer = createPlacer(metadata, Role.PROJECTOR, current);
        return current.stream()
                .map(nodeIds -> slowSets.contains(nodeIds) ? placer.replaceSlowNode(nodeIds, 1) : nodeIds)
                .toList();
    }

    /** Returns whether {@link #balanceReads} would move a node. */
    public static boolean areReadsImbalanced(List<List<Integer>> layout, long[] loads) {
        return findReplicaMove(layout, loads) != null;
    }

    private static @Nullable ReplicaMove findReplicaMove(List<List<Integer>> layout, long[] loads) {
        ToDoubleFunction<Integer> loadPerReplica = partition ->
                (double) loads[partition] / Math.max(1, layout.get(partition).size());
        ToDoubleFunction<Integer> loadAfterMove =
                partition -> layout.get(partition).size() > MIN_AUTOMATIC_VIEW_REPLICAS
                        ? loads[partition] / (layout.get(partition).size() - 1.0)
                        : Double.POSITIVE_INFINITY;
        List<Integer> partitions = IntStream.range(0, layout.size()).boxed().toList();
        int target = Collections.max(partitions, Comparator.comparingDouble(loadPerReplica));
        int source = Collections.min(partitions, Comparator.comparingDouble(loadAfterMove));
        return loadPerReplica.applyAsDouble(target)
                        < Math.max(MIN_BUSY_LOAD, MIN_GAIN * loadAfterMove.applyAsDouble(source))
                ? null
                : new ReplicaMove(source, target);
    }

    /** Returns the replica counts nearest to {@code currentCounts} that use all hosts. Unless {@code mayGrow}, some may stay unused. */
    private static List<Integer> divideHosts(int hostCount, List<Integer> currentCounts, boolean mayGrow) {
        List<Integer> counts =
                new ArrayList<>(Lists.transform(currentCounts, count -> Math.max(MIN_AUTOMATIC_VIEW_REPLICAS, count)));
        int missingCount = Math.max(hostCount, MIN_AUTOMATIC_VIEW_REPLICAS * counts.size())
                - counts.stream().mapToInt(Integer::intValue).sum();
        for (int step = Integer.signum(missingCount);
                missingCount < 0 || (mayGrow && missingCount > 0);
                missingCount -= step) {
            int partition = counts.indexOf(step > 0 ? Collections.min(counts) : Collections.max(counts));
            counts.set(partition, counts.get(partition) + step);
        }
        return counts;
    }

    private static ReplicaPlacer createPlacer(ClusterMetadata metadata, Role role, List<List<Integer>> layout) {
        ToIntFunction<Integer> otherLoad = nodeId -> estimateOtherLoad(metadata, nodeId, layout.size());
        if (role == Role.PROJECTOR && PartitionCounts.hasBusyProjectors(metadata)) {
            otherLoad = ProjectorRanking.rankNodes(
                    metadata,
                    ImmutableSet.copyOf(Iterables.concat(layout)),
                    layout.size() * metadata.settings().projectorReplicas(),
                    otherLoad);
        }
        return new ReplicaPlacer(metadata.nodes().values(), role, layout, otherLoad);
    }

    private static int estimateOtherLoad(ClusterMetadata metadata, int nodeId, int partitionCount) {
        int roleCount = requireNonNull(metadata.nodes().get(nodeId))
                .descriptor()
                .roles()
                .size();
        // Every cut waits for the controller's voters. But a single partition is safest on them: the loss of any other
        // two nodes then leaves the views current.
        boolean isVoter = metadata.controller().targetVoters().contains(nodeId);
        return 3 * roleCount
                + (isVoter && partitionCount > 1 ? 1 : 0)
                + (metadata.controller().leaderId() == nodeId ? 1 : 0);
    }
}
