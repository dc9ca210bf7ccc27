package io.lockstep.controller.leader.dataflow;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Sets;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.controller.state.CutChain;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.MergedCuts;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a dataflow with a flat join catch up. While it lags, new cuts collect in an open span of {@link MergedCuts}, which
 * closes when the dataflow reaches it. A row that changed many times in the span then causes one fan-out. If a stage
 * waits to defer a fan-out, the span also covers the backlog from that cut on.
 */
public final class CutMerger {
    private static final Logger LOG = LoggerFactory.getLogger(CutMerger.class);

    /** A shorter lag, as after the failover of a projector, is not worth failing the reads that need a skipped cut. */
    private static final long START_LAG_MILLIS = 1000;

    /** Applies to a dataflow that has needed merging within the history retention. */
    private static final long CONTINUATION_LAG_MILLIS = 300;

    private final FlatJoinCache flatJoins = new FlatJoinCache();
    private final UncommittedState uncommitted;
    private final CutChain committedCuts;
    private final DataflowHealth health;
    private final FanOutMonitor fanOuts;
    private final DataflowWorklist worklist;
    private final ConditionTimer runningTimer;

    public CutMerger(
            UncommittedState uncommitted, CutChain committedCuts, DataflowHealth health, FanOutMonitor fanOuts) {
        this.fanOuts = fanOuts;
        this.uncommitted = uncommitted;
        this.committedCuts = committedCuts;
        this.health = health;
        this.worklist = new DataflowWorklist(uncommitted);
        this.runningTimer = new ConditionTimer(uncommitted);
    }

    public void updateSpans() {
        Set<Long> laggingIds = health.listLaggingDataflows(committedCuts, CONTINUATION_LAG_MILLIS);
        for (Dataflow dataflow : worklist.selectDataflows(
                Sets.union(laggingIds, fanOuts.getDeferredCuts().keySet()))) {
            MergedCuts updated = dataflow.definition().isChangeFeed() ? MergedCuts.NONE : planSpans(dataflow);
            if (!updated.spans().isEmpty()) {
                worklist.markUnsettled(dataflow);
            }
            if (!updated.equals(dataflow.mergedCuts())) {
                uncommitted.metadata().putDataflow(dataflow.withMergedCuts(updated));
            }
        }
    }

    private MergedCuts planSpans(Dataflow dataflow) {
        long latestCut = uncommitted.latestCut().number();
        long retainedCut = uncommitted.metadata().current().retainedCut().number();
        DataflowHealth.ViewPosition position = health.findSlowestViewPartition(dataflow);
        long appliedCut = position == null ? dataflow.definition().startCut().number() : position.appliedCut();
        boolean isBuilding = dataflow.state() == Dataflow.State.BUILDING;
        long runningNanos = runningTimer.measureHeldNanos(dataflow.id(), position != null || isBuilding);
        MergedCuts merged = dataflow.mergedCuts().compactBefore(findOldestNeededCut(dataflow, retainedCut));
        MergedCuts.Span open = merged.findSpan(MergedCuts.OPEN);
        Long deferredCut = fanOuts.getDeferredCuts().get(dataflow.id());
        if (deferredCut != null && deferredCut <= appliedCut + 1) {
            latestCut = uncommitted.requireCut();
            merged = merged.addBacklogSpan(deferredCut, latestCut);
        } else if (open != null && appliedCut + 1 < open.firstCut()) {
            return merged;
        } else {
            merged = merged.closeAt(latestCut);
        }
        boolean isContinuation = !merged.spans().isEmpty()
                && merged.spans().getLast().lastCut()
                        >= Math.max(retainedCut + 1, isBuilding ? 0 : dataflow.activeFromCut());
        long knownCut = position == null ? committedCuts.latestCut().number() : position.knownCut();
        // After a restart, the time between two cuts includes the downtime, in which no work has accumulated.
        long lagMillis =
                Math.min(committedCuts.computeLagMillis(appliedCut, knownCut), NANOSECONDS.toMillis(runningNanos));
        if (lagMillis < (isContinuation ? CONTINUATION_LAG_MILLIS : START_LAG_MILLIS)
                || !flatJoins.hasFlatJoin(dataflow)) {
            return merged;
        }
        if (!isContinuation && open == null) {
            LOG.info(
                    "Merging the cuts of dataflow {} of {}, which lags by {} ms",
                    dataflow.id(),
                    dataflow.definition().relationName(),
                    lagMillis);
        }
        return merged.openAt(latestCut + 1);
    }

    /** Compaction makes all earlier cuts unreadable, and a pin can outlast the history retention. */
    private long findOldestNeededCut(Dataflow dataflow, long retainedCut) {
        long oldestCut = retainedCut;
        for (int partition = 0; partition < dataflow.viewNodeIds().size(); partition++) {
            oldestCut = Math.min(
                    oldestCut,
                    health.findOldestPinnedCut(
                            dataflow, partition, dataflow.viewNodeIds().get(partition)));
        }
        return oldestCut;
    }
}
