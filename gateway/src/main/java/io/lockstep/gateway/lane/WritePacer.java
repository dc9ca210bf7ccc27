package io.lockstep.gateway.lane;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.ViewBacklog;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collections;
import java.util.List;

/**
 * Keeps one kind of writes of one event loop from outrunning the views. While views lag, it admits writes as fast as the
 * views apply its earlier ones, corrected toward a target backlog. See journal/design/backpressure.md.
 */
public final class WritePacer {
    private static final long ADJUSTMENT_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    /** The limit outlasts the pauses between the bursts of a bulk load. */
    private static final long RELEASE_DELAY_NANOS = SECONDS.toNanos(3);

    /** The apply rate is averaged over this time, and a deviation from the target backlog is corrected within it. */
    private static final double RESPONSE_SECONDS = 1;

    /** A write costs one unit, and one more for this many bytes. */
    private static final int BYTES_PER_UNIT = 1024;

    /** A few connections are only delayed, because their next writes wait for the current ones anyway. */
    private static final int MIN_REFUSING_WAITER_COUNT = 32;

    private static final long MAX_TRANSACTION_DELAY_NANOS = MILLISECONDS.toNanos(100);

    /** Bulk writes aim at the smaller backlog, so they yield to transactions. */
    public enum Kind {
        TRANSACTION(1000, 1.0, 0.5, 10),
        BULK(300, 0.8, 0.1, 40);

        private final long triggerLagMillis;

        /** Exceeds the resulting lag by the age of the controller's measurement, about 0.3 s. */
        private final double targetBacklogSeconds;

        /** However large the backlog, writes keep this share of the apply rate. */
        private final double minShare;

        /** Lets a pacer without a history start, and moves all pacers toward equal rates. */
        private final double addedUnitsPerSecond;

        Kind(long triggerLagMillis, double targetBacklogSeconds, double minShare, double addedUnitsPerSecond) {
            this.triggerLagMillis = triggerLagMillis;
            this.targetBacklogSeconds = targetBacklogSeconds;
            this.minShare = minShare;
            this.addedUnitsPerSecond = addedUnitsPerSecond;
        }
    }

    private final Kind kind;
    private final EventLoop loop;
    private final ClusterView cluster;
    private final RateLimitedQueue queue;
    private final AdmissionHistory history = new AdmissionHistory();

    /** The tables of the views that lag or last lagged. Empty while nothing is paced. */
    private final IntSet pacedTableIds = new IntOpenHashSet();

    private long lastAdjustmentNanos;
    private long lastLagNanos;
    private double appliedUnits;
    private double appliedUnitsPerSecond;
    private boolean hasDelayedWrites;

    public WritePacer(Kind kind, EventLoop loop, ClusterView cluster) {
        this.kind = kind;
        this.loop = loop;
        this.cluster = cluster;
        queue = new RateLimitedQueue(loop, this::adjustIfDue, history::addUnits);
        lastAdjustmentNanos = loop.nowNanos();
        lastLagNanos = lastAdjustmentNanos;
    }

    /**
     * Completes when {@code byteCount} bytes may be written to {@code tableIds}. Only a {@link Kind#TRANSACTION} can
     * fail, with 53000.
     */
    public LoopFuture<Void> admit(IntSet tableIds, long byteCount) {
        adjustIfDue();
        long units = 1 + byteCount / BYTES_PER_UNIT;
        if (pacedTableIds.isEmpty()) {
            history.addUnits(units);
            return LoopFuture.DONE;
        }
        if (Collections.disjoint(pacedTableIds, tableIds) || queue.tryAcquire(units)) {
            return LoopFuture.DONE;
        }
        hasDelayedWrites = true;
        if (isQueueFull()) {
            return LoopFuture.failedFuture(new SqlException(
                            SqlState.INSUFFICIENT_RESOURCES, "writes arrive faster than the views can apply them")
                    .withHint("Nothing was written. Retry later, or add projector or view capacity."));
        }
        return queue.enqueue(units);
    }

    private boolean isQueueFull() {
        return kind == Kind.TRANSACTION
                && queue.waiterCount() >= MIN_REFUSING_WAITER_COUNT
                && queue.estimateDelayNanos() > MAX_TRANSACTION_DELAY_NANOS;
    }

    private void adjustIfDue() {
        long elapsedNanos = loop.nowNanos() - lastAdjustmentNanos;
        if (elapsedNanos < ADJUSTMENT_INTERVAL_NANOS) {
            return;
        }
        lastAdjustmentNanos += elapsedNanos;
        history.recordSample(cluster.latestCut().number());
        ViewBacklog backlog = cluster.viewBacklog();
        // Without the controller, the last measurement never changes, and views get no cuts to fall behind.
        List<ViewBacklog.Entry> lagging = !cluster.isConnected()
                ? List.of()
                : backlog.entries().stream()
                        .filter(entry -> kind == Kind.BULK || !(entry.isStalled() || entry.hasFanOut()))
                        .toList();
        adjustRate(
                lagging.stream().mapToLong(ViewBacklog.Entry::appliedCut).min().orElse(backlog.cutNumber()),
                elapsedNanos / 1e9);
        selectPacedTables(lagging);
    }

    private void adjustRate(long appliedCut, double elapsedSeconds) {
        double previousAppliedUnits = appliedUnits;
        appliedUnits = history.estimateUnitsUpTo(appliedCut);
        double sampledRate = Math.max(0, appliedUnits - previousAppliedUnits) / elapsedSeconds;
        appliedUnitsPerSecond += (sampledRate - appliedUnitsPerSecond) * Math.min(1, elapsedSeconds / RESPONSE_SECONDS);
        double excessUnits = history.totalUnits() - appliedUnits - appliedUnitsPerSecond * kind.targetBacklogSeconds;
        queue.setUnitsPerSecond(kind.addedUnitsPerSecond
                + Math.max(
                        appliedUnitsPerSecond * kind.minShare, appliedUnitsPerSecond - excessUnits / RESPONSE_SECONDS));
    }

    private void selectPacedTables(List<ViewBacklog.Entry> lagging) {
        List<ViewBacklog.Entry> limiting = lagging.stream()
                .filter(entry -> hasDelayedWrites || entry.lagMillis() >= kind.triggerLagMillis)
                .toList();
        if (!limiting.isEmpty()) {
            lastLagNanos = lastAdjustmentNanos;
            pacedTableIds.clear();
            limiting.forEach(entry -> addSourceTables(entry.dataflowId()));
        } else if (lastAdjustmentNanos - lastLagNanos > RELEASE_DELAY_NANOS) {
            pacedTableIds.clear();
            // At the minimum rate, repaying one large write would take minutes, although no view lags.
            queue.cancelDebt();
        }
        hasDelayedWrites = queue.waiterCount() > 0;
    }

    private void addSourceTables(long dataflowId) {
        Dataflow dataflow = cluster.metadata().dataflows().get(dataflowId);
        if (dataflow != null) {
            for (Plan scan : Plans.getScans(dataflow.definition().plan())) {
                if (scan instanceof Plan.TableScan tableScan) {
                    pacedTableIds.add(tableScan.table().id());
                }
            }
        }
    }
}
