package io.lockstep.controller.leader.dataflow;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.EvictingQueue;
import io.lockstep.controller.feed.NodeStatus;
import io.lockstep.controller.leader.state.NodeTracker;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.view.ReplicaId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Derives from the heartbeats how much each view partition is read. */
final class ReadLoadMonitor {
    private static final long SAMPLE_INTERVAL_NANOS = SECONDS.toNanos(30);

    /** Moving a replica copies a partition, so only an imbalance that lasts for this many samples counts. */
    private static final int SAMPLE_COUNT = 20;

    private final UncommittedState uncommitted;
    private final NodeTracker nodes;
    private final Queue<long[]> samples = EvictingQueue.create(SAMPLE_COUNT);
    private Map<ReplicaId, Long> previousCosts = Map.of();
    private long lastSampleNanos;

    ReadLoadMonitor(UncommittedState uncommitted, NodeTracker nodes) {
        this.uncommitted = uncommitted;
        this.nodes = nodes;
        lastSampleNanos = uncommitted.loop().nowNanos();
    }

    /** Returns the mean {@link ReplicaProgress#readCost} per second of each partition, once all recent samples satisfy {@code isImbalanced}. Otherwise returns null. */
    long @Nullable [] pollImbalancedLoads(Predicate<long[]> isImbalanced) {

        long elapsedNanos = uncommitted.loop().nowNanos() - lastSampleNanos;
        if (elapsedNanos < SAMPLE_INTERVAL_NANOS) {
            return null;
        }
        lastSampleNanos += elapsedNanos;
        long[] latest = measureLoads(elapsedNanos / 1e9);
        samples.removeIf(sample -> sample.length != latest.length);
        samples.add(latest);
        if (samples.size() < SAMPLE_COUNT || !samples.stream().allMatch(isImbalanced)) {
            return null;
        }
        return IntStream.range(0, latest.length)
                .mapToLong(this::computeMeanLoad)
                .toArray();
    }

    private long computeMeanLoad(int partition) {
        return samples.stream().mapToLong(sample -> sample[partition]).sum() / samples.size();
    }

    private long[] measureLoads(double elapsedSeconds) {
        long[] loads = new long[uncommitted.metadata().current().settings().chosenViewPartitions()];
        Map<ReplicaId, Long> costs = collectCosts(loads.length);
        // A restart resets the count of a replica.
        costs.forEach((replica, cost) -> loads[replica.partition()] +=
                (long) (Math.max(0, cost - previousCosts.getOrDefault(replica, cost)) / elapsedSeconds));
        previousCosts = costs;
        return loads;
    }

    private Map<ReplicaId, Long> collectCosts(int partitionCount) {
        Map<ReplicaId, Long> costs = new HashMap<>();
        for (int nodeId : uncommitted.metadata().current().nodes().keySet()) {
            NodeStatus status = nodes.findStatus(nodeId);
            for (ReplicaProgress replica : status == null ? List.<ReplicaProgress>of() : status.replicas()) {
                if (replica.role() == Role.VIEW && replica.partition() < partitionCount) {
                    costs.put(new ReplicaId(replica.dataflowId(), replica.partition(), nodeId), replica.readCost());
                }
            }
        }
        return costs;
    }
}
