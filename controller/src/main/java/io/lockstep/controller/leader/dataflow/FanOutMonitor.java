package io.lockstep.controller.leader.dataflow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.lockstep.controller.leader.state.NodeTracker;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.FanOutProgress;
import io.lockstep.protocol.cluster.ReplicaFailures;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.cluster.ViewBacklog;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Follows the {@link FanOutProgress} of all replicas, and estimates how long each large fan-out will take. */
public final class FanOutMonitor {
    /** A shorter sample mostly shows when the heartbeats were sent. */
    private static final long MIN_SAMPLE_NANOS = MILLISECONDS.toNanos(400);

    /** The time in which a dataflow normally computes the cuts that have accumulated behind a fan-out. */
    private static final long CATCH_UP_NANOS = SECONDS.toNanos(2);

    /** The first measurement of one fan-out that showed progress. */
    private record Sample(long cut, long timeNanos, double doneFraction) {}

    private final UncommittedState uncommitted;
    private final NodeTracker nodes;
    private final DataflowHealth health;
    private final Map<Long, Sample> samples = new HashMap<>();
    private final Map<Long, Long> lastFanOutNanos = new HashMap<>();
    private Map<Long, ViewBacklog.FanOut> fanOuts = Map.of();
    private Map<Long, Long> consumedCuts = Map.of();
    private Map<Long, Long> deferredCuts = Map.of();

    public FanOutMonitor(UncommittedState uncommitted, NodeTracker nodes, DataflowHealth health) {
        this.uncommitted = uncommitted;
        this.nodes = nodes;
        this.health = health;
    }

    Map<Long, ViewBacklog.FanOut> getFanOuts() {
        return fanOuts;
    }

    Map<Long, Long> getConsumedCuts() {
        return consumedCuts;
    }

    /** Returns, by dataflow id, the first {@link FanOutProgress#deferredCut} that no span contains yet. */
    Map<Long, Long> getDeferredCuts() {
        return deferredCuts;
    }

    /** Returns whether a large fan-out explains the lag of a dataflow. */
    boolean isDelayedByFanOut(long dataflowId) {
        return lastFanOutNanos.containsKey(dataflowId);
    }

    public void measure() {
        fanOuts = new TreeMap<>();
        consumedCuts = new TreeMap<>();
        deferredCuts = new TreeMap<>();
        Set<Long> measuredIds = new TreeSet<>();
        for (int nodeId :
                Iterables.filter(uncommitted.metadata().current().nodes().keySet(), nodes::isLive)) {
            nodes.listProgress(nodeId)
                    .filter(replica -> replica.role() == Role.PROJECTOR
                            && !replica.fanOut().equals(FanOutProgress.NONE))
                    .forEach(replica -> {
                        measuredIds.add(replica.dataflowId());
                        recordRequests(replica);
                    });
        }
        for (long dataflowId : measuredIds) {
            Dataflow dataflow = uncommitted.metadata().dataflows().get(dataflowId);
            if (dataflow != null) {
                measureFanOut(dataflow);
            }
        }
        long nowNanos = uncommitted.loop().nowNanos();
        samples.keySet().retainAll(fanOuts.keySet());
        Sets.union(fanOuts.keySet(), deferredCuts.keySet()).forEach(id -> lastFanOutNanos.put(id, nowNanos));
        lastFanOutNanos.values().removeIf(timeNanos -> nowNanos - timeNanos > CATCH_UP_NANOS);
    }

    private void recordRequests(ReplicaProgress replica) {
        Dataflow dataflow = uncommitted.metadata().dataflows().get(replica.dataflowId());
        if (dataflow == null) {
            return;
        }
        long deferredCut = replica.fanOut().deferredCut();
        if (deferredCut != ReplicaProgress.NO_CUT && dataflow.mergedCuts().findSpan(deferredCut) == null) {
            deferredCuts.merge(dataflow.id(), deferredCut, Math::min);
        }
        if (replica.fanOut().needsConsumedCut()) {
            consumedCuts.computeIfAbsent(dataflow.id(), _ -> findConsumedCut(dataflow));
        }
    }

    /** A partition without a usable replica needs no output, since it can only be rebuilt. */
    private long findConsumedCut(Dataflow dataflow) {
        long consumedCut = uncommitted.latestCut().number();
        for (int partition = 0; partition < dataflow.viewNodeIds().size(); partition++) {
            consumedCut = Math.min(
                    consumedCut,
                    streamUsableReplicas(dataflow, Role.VIEW, partition)
                            .mapToLong(ReplicaProgress::appliedCut)
                            .max()
                            .orElse(Long.MAX_VALUE));
        }
        return consumedCut;
    }

    private void measureFanOut(Dataflow dataflow) {
        FanOutProgress produced = combineFastestReplicas(dataflow, Role.PROJECTOR);
        DataflowHealth.ViewPosition position = health.findSlowestViewPartition(dataflow);
        if (position == null || position.appliedCut() >= produced.largeCut() || produced.expectedRowCount() == 0) {
            return;
        }
        FanOutProgress consumed = combineFastestReplicas(dataflow, Role.VIEW);
        double consumedBytes = consumed.largeCut() == produced.largeCut() ? consumed.byteCount() : 0;
        double doneFraction = (double) produced.joinedRowCount()
                / produced.expectedRowCount()
                * (produced.byteCount() == 0 ? 1 : Math.min(1, consumedBytes / produced.byteCount()));
        var current = new Sample(produced.largeCut(), uncommitted.loop().nowNanos(), doneFraction);
        Sample first = samples.merge(
                dataflow.id(),
                current,
                (earlier, _) -> earlier.cut == current.cut && earlier.doneFraction > 0 ? earlier : current);
        fanOuts.put(dataflow.id(), new ViewBacklog.FanOut(current.cut, estimateRemainingMillis(first, current)));
    }

    private static long estimateRemainingMillis(Sample first, Sample current) {
        long elapsedNanos = current.timeNanos - first.timeNanos;
        double gainedFraction = current.doneFraction - first.doneFraction;
        return elapsedNanos < MIN_SAMPLE_NANOS || gainedFraction <= 0
                ? 0
                : (long) (NANOSECONDS.toMillis(elapsedNanos) * (1 - current.doneFraction) / gainedFraction);
    }

    private FanOutProgress combineFastestReplicas(Dataflow dataflow, Role role) {
        return IntStream.range(0, dataflow.getNodeIds(role).size())
                .mapToObj(partition -> streamUsableReplicas(dataflow, role, partition)
                        .map(ReplicaProgress::fanOut)
                        .max(Comparator.comparingLong(FanOutProgress::largeCut)
                                .thenComparingLong(FanOutProgress::joinedRowCount)
                                .thenComparingLong(FanOutProgress::byteCount))
                        .orElse(FanOutProgress.NONE))
                .reduce(FanOutProgress.NONE, FanOutProgress::combine);
    }

    private Stream<ReplicaProgress> streamUsableReplicas(Dataflow dataflow, Role role, int partition) {
        return dataflow.getNodeIds(role).get(partition).stream()
                .filter(nodes::isLive)
                .flatMap(nodeId -> Stream.ofNullable(nodes.findProgress(nodeId, dataflow.id(), role, partition)))
                .filter(replica -> replica.failure() == null || ReplicaFailures.isSlowStep(replica.failure()));
    }
}
