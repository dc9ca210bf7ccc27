package io.lockstep.audit;

import static java.util.concurrent.TimeUnit.MINUTES;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.GroupPlacement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Divides the shards into partitions, and chooses the node of each job of a {@link ReferenceRun}. */
final class JobPlacement {
    static final int NO_NODE = -1;

    /** The coordinator keeps a size for each pair of a job and a partition. */
    private static final int MAX_PARTITION_COUNT = 256;

    /** How long a live node gets no job after it was unreachable or its disk failed. */
    private static final long EXCLUSION_NANOS = MINUTES.toNanos(10);

    private final AuditContext context;
    private final PassWorkers workers;
    private final List<Integer> partitionByShard = new ArrayList<>();

    /** For each partition, a node that hosts all its shards. */
    private final List<Integer> homeNodeIds = new ArrayList<>();

    private final Set<Integer> nodeIds = new TreeSet<>();
    private final Multiset<Integer> busyNodeIds = HashMultiset.create();
    private final Map<Integer, Long> exclusionNanosByNodeId = new HashMap<>();

    /** Gives each shard to the live replica that has the fewest so far. Without one, this node tries to scan it. */
    JobPlacement(AuditContext context, PassWorkers workers) {
        this.context = context;
        this.workers = workers;
        ClusterMetadata metadata = context.cluster().metadata();
        metadata.shards().forEach(shard -> nodeIds.addAll(shard.hostNodeIds()));
        int maxPartitionsPerNode = Math.max(1, MAX_PARTITION_COUNT / nodeIds.size());
        ListMultimap<Integer, Integer> partitionsByNodeId = ArrayListMultimap.create();
        for (GroupPlacement shard : metadata.shards()) {
            int nodeId = shard.hostNodeIds().stream()
                    .filter(metadata::isLive)
                    .min(Comparator.comparingInt(
                            candidate -> partitionsByNodeId.get(candidate).size()))
                    .orElse(context.runtime().nodeId());
            List<Integer> assigned = partitionsByNodeId.get(nodeId);
            int partitionLimit = Math.min(maxPartitionsPerNode, workers.getJobLimit(nodeId));
            if (assigned.size() < partitionLimit) {
                assigned.add(homeNodeIds.size());
                homeNodeIds.add(nodeId);
            } else {
                assigned.add(assigned.get(assigned.size() % partitionLimit));
            }
            partitionByShard.add(assigned.getLast());
        }
        nodeIds.addAll(homeNodeIds);
    }

    List<Integer> getPartitionByShard() {
        return partitionByShard;
    }

    int getPartitionCount() {
        return homeNodeIds.size();
    }

    /** Returns how many jobs all nodes together run at a time. */
    int getTotalJobLimit() {
        return nodeIds.stream().mapToInt(workers::getJobLimit).sum();
    }

    /** Returns the nodes that can start another job, the least busy first. If none is usable at all, this node stands in. */
    List<Integer> listAvailableNodes() {
        List<Integer> usable = nodeIds.stream().filter(this::isUsable).toList();
        return (usable.isEmpty() ? List.of(context.runtime().nodeId()) : usable)
                .stream()
                        .filter(nodeId -> busyNodeIds.count(nodeId) < workers.getJobLimit(nodeId))
                        .sorted(Comparator.comparingDouble(
                                nodeId -> (double) busyNodeIds.count(nodeId) / workers.getJobLimit(nodeId)))
                        .toList();
    }

    /** Returns one of {@code availableNodeIds}, or {@link #NO_NODE} for a table scan that waits for its home node. */
    int chooseNode(int partition, boolean scansTable, List<Integer> availableNodeIds) {
        int homeNodeId = homeNodeIds.get(partition);
        if (availableNodeIds.contains(homeNodeId)) {
            return homeNodeId;
        }
        return scansTable && isUsable(homeNodeId) ? NO_NODE : availableNodeIds.getFirst();
    }

    void recordJobStart(int nodeId) {
        busyNodeIds.add(nodeId);
    }

    void recordJobEnd(int nodeId) {
        busyNodeIds.remove(nodeId);
    }

    /** A node that is down needs no exclusion, and gets jobs again as soon as it returns. */
    void excludeIfLive(int nodeId) {
        if (context.cluster().metadata().isLive(nodeId)) {
            exclusionNanosByNodeId.put(nodeId, context.loop().nowNanos());
        }
    }

    private boolean isUsable(int nodeId) {
        Long excludedNanos = exclusionNanosByNodeId.get(nodeId);
        return context.cluster().metadata().isLive(nodeId)
                && (excludedNanos == null || context.loop().nowNanos() - excludedNanos > EXCLUSION_NANOS);
    }
}
