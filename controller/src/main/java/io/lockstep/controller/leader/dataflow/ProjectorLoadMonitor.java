package io.lockstep.controller.leader.dataflow;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import io.lockstep.controller.leader.state.NodeTracker;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.view.ReplicaId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Derives from the heartbeats the <em>load</em> of each projector partition: the share of one node's workers that it uses. */
final class ProjectorLoadMonitor {
    static final long SAMPLE_INTERVAL_NANOS = SECONDS.toNanos(5);

    /** A replica that catches up or is stuck does not show the load, and a slow machine overstates it. */
    private static final Comparator<PartitionLoad> MOST_REPRESENTATIVE_FIRST = Comparator.comparing(
                    PartitionLoad::isLagging)
            .thenComparing(PartitionLoad::isLoopBusy)
            .thenComparingDouble(PartitionLoad::load);

    /** Where machines are shared, a loop that gets this much CPU time waits for a core almost as long. */
    private static final int BUSY_LOOP_PERCENT = 40;

    /** The state of a partition's best replica. */
    record PartitionLoad(double load, boolean isLagging, boolean isLoopBusy) {
        boolean isStrained() {
            return isLagging || isLoopBusy;
        }
    }

    private final UncommittedState uncommitted;
    private final NodeTracker nodes;
    private Map<ReplicaId, Long> previousBusyNanos = Map.of();
    private long lastSampleNanos;

    ProjectorLoadMonitor(UncommittedState uncommitted, NodeTracker nodes) {
        this.uncommitted = uncommitted;
        this.nodes = nodes;
        lastSampleNanos = uncommitted.loop().nowNanos();
    }

    /**
     * Returns, once per interval, the loads by dataflow id and partition. A dataflow is missing if one of its partitions has
     * no replica that ran throughout the interval.
     */
    @Nullable
    Map<Long, List<PartitionLoad>> pollLoads() {
        long elapsedNanos = uncommitted.loop().nowNanos() - lastSampleNanos;
        if (elapsedNanos < SAMPLE_INTERVAL_NANOS) {
            return null;
        }
        lastSampleNanos += elapsedNanos;
        Map<Long, List<PartitionLoad>> loads = new TreeMap<>();
        Map<ReplicaId, Long> busyNanos = new HashMap<>();
        for (Dataflow dataflow : uncommitted.metadata().dataflows().values()) {
            List<PartitionLoad> partitionLoads = new ArrayList<>();
            for (int partition = 0; partition < dataflow.projectorNodeIds().size(); partition++) {
                PartitionLoad sample = samplePartition(dataflow, partition, elapsedNanos, busyNanos);
                if (sample != null) {
                    partitionLoads.add(sample);
                }
            }
            if (partitionLoads.size() == dataflow.projectorNodeIds().size()) {
                loads.put(dataflow.id(), partitionLoads);
            }
        }
        previousBusyNanos = busyNanos;
        return loads;
    }

    private @Nullable PartitionLoad samplePartition(
            Dataflow dataflow, int partition, long elapsedNanos, Map<ReplicaId, Long> busyNanos) {
        PartitionLoad best = null;
        for (int nodeId : Iterables.filter(dataflow.projectorNodeIds().get(partition), nodes::isLive)) {
            ReplicaProgress progress = nodes.findProgress(nodeId, dataflow.id(), Role.PROJECTOR, partition);
            if (progress == null || progress.appliedCut() == ReplicaProgress.NO_CUT) {
                continue;
            }
            var replica = new ReplicaId(dataflow.id(), partition, nodeId);
            busyNanos.put(replica, progress.usage().busyNanos());
            Long previousNanos = previousBusyNanos.get(replica);
            // A restart resets the count.
            if (previousNanos != null && previousNanos <= progress.usage().busyNanos()) {
                var sample = new PartitionLoad(
                        (double) (progress.usage().busyNanos() - previousNanos) / elapsedNanos,
                        nodes.getKnownCut(nodeId, progress) - progress.appliedCut() > DataflowHealth.CAUGHT_UP_LAG_CUTS,
                        progress.usage().loopCpuPercent() > BUSY_LOOP_PERCENT);
                best = best == null || MOST_REPRESENTATIVE_FIRST.compare(sample, best) < 0 ? sample : best;
            }
        }
        return best;
    }
}
