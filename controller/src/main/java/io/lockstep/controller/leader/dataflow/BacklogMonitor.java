package io.lockstep.controller.leader.dataflow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.controller.state.CutChain;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.ViewBacklog;
import io.lockstep.sql.SqlError;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Derives from the heartbeats how far each active dataflow lags, and whether it advances. */
public final class BacklogMonitor {
    private static final long MIN_REPORTED_LAG_MILLIS = 200;
    private static final long FAR_BEHIND_MILLIS = 3000;
    private static final long FAR_BEHIND_DURING_RECOVERY_MILLIS = 30_000;

    /** Longer than an overloaded dataflow needs for one cut. */
    private static final long MIN_STALL_MILLIS = 750;

    /** After a stall, a dataflow has this many times its lag to catch up, before fewer writes have to help it. */
    private static final int CATCH_UP_FACTOR = 4;

    /**
     * A dataflow that makes no progress for this long has failed rather than fallen behind. A view whose memory is full of
     * unwritten blocks waits for a checkpoint of gigabytes, and a bulk load must not run ahead meanwhile.
     */
    private static final long MAX_REPORTED_STALL_MILLIS = 30_000;

    /** The backlog is sent with every cut, so further failures get a short message. */
    private static final int MAX_DESCRIBED_FAILURE_COUNT = 16;

    private final FlatJoinCache flatJoins = new FlatJoinCache();
    private final UncommittedState uncommitted;
    private final CutChain cuts;
    private final DataflowHealth health;
    private final FanOutMonitor fanOuts;
    private final DataflowWorklist worklist;

    /** By dataflow id, the first heartbeat that showed its current applied cut. */
    private Map<Long, DataflowHealth.ViewPosition> lastAdvances = Map.of();

    /** By dataflow id, when the lag from a stall must be gone. */
    private final Map<Long, Long> catchUpDeadlineNanos = new HashMap<>();

    private ViewBacklog backlog = ViewBacklog.EMPTY;

    public BacklogMonitor(UncommittedState uncommitted, CutChain cuts, DataflowHealth health, FanOutMonitor fanOuts) {
        this.fanOuts = fanOuts;
        this.uncommitted = uncommitted;
        this.cuts = cuts;
        this.health = health;
        this.worklist = new DataflowWorklist(uncommitted);
    }

    public ViewBacklog backlog() {
        return backlog;
    }

    public void measure(long activeRetainedCut) {
        Map<Long, DataflowHealth.ViewPosition> advances = new HashMap<>();
        List<ViewBacklog.Entry> entries = new ArrayList<>();
        List<Long> farBehindIds = new ArrayList<>();
        for (Dataflow dataflow :
                worklist.selectDataflows(health.listLaggingDataflows(cuts, MIN_REPORTED_LAG_MILLIS / 2))) {
            if (dataflow.state() == Dataflow.State.ACTIVE && isFarBehind(dataflow)) {
                farBehindIds.add(dataflow.id());
            }
            DataflowHealth.ViewPosition position = health.findSlowestViewPartition(dataflow);
            // Neither fewer writes nor rarer cuts would shorten a fan-out.
            if (position == null
                    || dataflow.state() != Dataflow.State.ACTIVE
                    || fanOuts.isDelayedByFanOut(dataflow.id())) {
                continue;
            }
            DataflowHealth.ViewPosition previous = lastAdvances.getOrDefault(dataflow.id(), position);
            DataflowHealth.ViewPosition advance = previous.appliedCut() == position.appliedCut() ? previous : position;
            advances.put(dataflow.id(), advance);
            long lagMillis = cuts.computeLagMillis(position.appliedCut(), position.knownCut());
            // The times of the known cuts date the heartbeats, however long those took to arrive.
            long stallMillis = cuts.computeLagMillis(advance.knownCut(), position.knownCut());
            if (lagMillis >= MIN_REPORTED_LAG_MILLIS && stallMillis < MAX_REPORTED_STALL_MILLIS) {
                boolean hasFanOut = flatJoins.hasFlatJoin(dataflow);
                entries.add(new ViewBacklog.Entry(
                        dataflow.id(),
                        position.appliedCut(),
                        lagMillis,
                        isDelayedByStall(dataflow.id(), lagMillis, stallMillis),
                        hasFanOut));
            }
        }
        lastAdvances = advances;
        catchUpDeadlineNanos.keySet().retainAll(advances.keySet());
        uncommitted.setViewLag(MILLISECONDS.toNanos(
                entries.stream().mapToLong(ViewBacklog.Entry::lagMillis).max().orElse(0)));
        backlog = new ViewBacklog(
                cuts.latestCut().number(),
                uncommitted.loop().wallClockMicros(),
                entries,
                collectFailures(),
                fanOuts.getFanOuts(),
                fanOuts.getConsumedCuts(),
                farBehindIds,
                activeRetainedCut);
    }

    /** Only a dataflow that had kept up gets a new deadline, so repeated stalls cannot hide an overload. */
    private boolean isDelayedByStall(long dataflowId, long lagMillis, long stallMillis) {
        long nowNanos = uncommitted.loop().nowNanos();
        boolean isStalled = stallMillis >= MIN_STALL_MILLIS;
        if (isStalled && lagMillis - stallMillis < MIN_STALL_MILLIS) {
            // The stall may continue until the next measurement.
            catchUpDeadlineNanos.put(
                    dataflowId, nowNanos + CATCH_UP_FACTOR * MILLISECONDS.toNanos(lagMillis + MIN_STALL_MILLIS));
        }
        return isStalled
                || CATCH_UP_FACTOR * MILLISECONDS.toNanos(lagMillis)
                        < catchUpDeadlineNanos.getOrDefault(dataflowId, nowNanos) - nowNanos;
    }

    /** The recovery of a projector usually ends the lag of a dataflow that waits for it, so that needs a longer lag to count. */
    private boolean isFarBehind(Dataflow dataflow) {
        boolean areProjectorsUp = dataflow.projectorNodeIds().stream()
                .allMatch(nodeIds -> nodeIds.stream().anyMatch(this::isUp));
        long minLagMillis = areProjectorsUp ? FAR_BEHIND_MILLIS : FAR_BEHIND_DURING_RECOVERY_MILLIS;
        return IntStream.range(0, dataflow.viewNodeIds().size())
                .anyMatch(partition -> health.listViewPositions(dataflow, partition, this::isUp).stream()
                                .mapToLong(
                                        position -> cuts.computeLagMillis(position.appliedCut(), position.knownCut()))
                                .min()
                                .orElse(0)
                        >= minLagMillis);
    }

    private boolean isUp(int nodeId) {
        ClusterNode node = uncommitted.metadata().findNode(nodeId);
        return node != null && node.isUp();
    }

    private Map<Long, SqlError> collectFailures() {
        Map<Long, SqlError> failures = new LinkedHashMap<>();
        Set<Integer> failedIndexIds = new HashSet<>();
        for (long dataflowId : new TreeSet<>(health.listDataflowsWithFailures())) {
            Dataflow dataflow = uncommitted.metadata().dataflows().get(dataflowId);
            SqlError failure = dataflow != null && dataflow.state() == Dataflow.State.ACTIVE
                    ? DataflowHealth.findFailure(health.assessAll(dataflow))
                    : null;
            if (dataflow != null && failure != null) {
                failedIndexIds.add(dataflow.indexId());
                failure = health.resolveFailure(dataflow, failure);
                failures.put(
                        dataflowId,
                        failures.size() < MAX_DESCRIBED_FAILURE_COUNT
                                ? failure
                                : new SqlError(failure.sqlState(), "see lockstep.view_builds"));
            }
        }
        health.retainRebuildFailures(failedIndexIds);
        return failures;
    }
}
