package io.lockstep.gateway.lane;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.gateway.async.Futures;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.ViewBacklog;
import io.lockstep.runtime.EventLoop;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps one kind of writes of one event loop from outrunning the views. While views lag, every pacer scales its own
 * rate by the same factor: what the views can apply, divided by what the cluster commits. See journal/backpressure.md.
 */
public final class WritePacer {
    private static final long ADJUSTMENT_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

    /** A write costs one unit, and one more for this many bytes. */
    private static final int BYTES_PER_UNIT = 1024;

    private static final double INITIAL_BULK_UNITS_PER_SECOND = 1000;
    private static final double ADDED_UNITS_PER_SECOND = 10;
    private static final double MAX_GROWTH_FACTOR = 2;
    private static final double RELEASE_GROWTH_FACTOR = 1.5;

    /** However large the lag, writes keep this share of the rate at which views apply them. */
    private static final double MIN_SHARE_OF_APPLY_RATE = 0.5;

    /** A few connections are only delayed, because their next writes wait for the current ones anyway. */
    private static final int MIN_REFUSING_WAITER_COUNT = 32;

    private static final long MAX_TRANSACTION_DELAY_NANOS = MILLISECONDS.toNanos(100);

    /** Bulk writes aim at the lower lag, so they yield to transactions. */
    public enum Kind {
        TRANSACTION(1000, 600),
        BULK(300, 400);

        private final long triggerLagMillis;
        private final long targetLagMillis;

        Kind(long triggerLagMillis, long targetLagMillis) {
            this.triggerLagMillis = triggerLagMillis;
            this.targetLagMillis = targetLagMillis;
        }
    }

    private final Kind kind;
    private final EventLoop loop;
    private final ClusterView cluster;
    private final RateLimitedQueue queue;

    /** The tables of the views that lag or last lagged. Empty while nothing is paced. */
    private final IntSet pacedTableIds = new IntOpenHashSet();

    private long intervalStartNanos;
    private long intervalStartEntryCount;
    private long admittedUnits;
    private boolean hasDelayedWrites;

    public WritePacer(Kind kind, EventLoop loop, ClusterView cluster) {
        this.kind = kind;
        this.loop = loop;
        this.cluster = cluster;
        queue = new RateLimitedQueue(loop, this::adjustRateIfDue, units -> admittedUnits += units);
        intervalStartNanos = loop.nowNanos();
        intervalStartEntryCount = cluster.latestCut().countEntries();
    }

    /**
     * Completes when {@code byteCount} bytes may be written to {@code tableIds}; without a delay it is
     * {@link Futures#DONE}. Only a {@link Kind#TRANSACTION} can fail, with 53000.
     */
    public CompletableFuture<Void> admit(IntSet tableIds, long byteCount) {
        adjustRateIfDue();
        long units = 1 + byteCount / BYTES_PER_UNIT;
        if (pacedTableIds.isEmpty()) {
            admittedUnits += units;
            return Futures.DONE;
        }
        if (Collections.disjoint(pacedTableIds, tableIds) || queue.tryAcquire(units)) {
            return Futures.DONE;
        }
        hasDelayedWrites = true;
        if (isQueueFull()) {
            return CompletableFuture.failedFuture(new SqlException(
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

    private void adjustRateIfDue() {
        long elapsedNanos = loop.nowNanos() - intervalStartNanos;
        if (elapsedNanos < ADJUSTMENT_INTERVAL_NANOS) {
            return;
        }
        long entryCount = cluster.latestCut().countEntries();
        double elapsedSeconds = elapsedNanos / 1e9;
        adjustRate(admittedUnits / elapsedSeconds, Math.max(1, entryCount - intervalStartEntryCount) / elapsedSeconds);
        intervalStartNanos += elapsedNanos;
        intervalStartEntryCount = entryCount;
        admittedUnits = 0;
        hasDelayedWrites = queue.waiterCount() > 0;
    }

    private void adjustRate(double unitsPerSecond, double committedEntriesPerSecond) {
        List<ViewBacklog.Entry> lagging = cluster.viewBacklog().entries().stream()
                .filter(this::isLimiting)
                .toList();
        if (lagging.isEmpty()) {
            if (hasDelayedWrites) {
                queue.setUnitsPerSecond(queue.unitsPerSecond() * RELEASE_GROWTH_FACTOR);
            } else {
                pacedTableIds.clear();
            }
            return;
        }
        double baseRate = Math.max(unitsPerSecond, getMinimumBaseRate());
        pacedTableIds.clear();
        double factor = MAX_GROWTH_FACTOR;
        for (ViewBacklog.Entry entry : lagging) {
            addSourceTables(entry.dataflowId());
            double share = Math.max(MIN_SHARE_OF_APPLY_RATE, 1.5 - 0.5 * entry.lagMillis() / kind.targetLagMillis);
            factor = Math.min(factor, share * entry.appliedEntriesPerSecond() / committedEntriesPerSecond);
        }
        // Halving at most bounds the harm of a bad measurement, and the addition moves all pacers toward equal rates.
        queue.setUnitsPerSecond(baseRate * Math.max(factor, 1 / MAX_GROWTH_FACTOR) + ADDED_UNITS_PER_SECOND);
    }

    /** The last interval understates the demand if writes have only begun, or if one large write outlasts it. */
    private double getMinimumBaseRate() {
        if (pacedTableIds.isEmpty()) {
            return kind == Kind.BULK ? INITIAL_BULK_UNITS_PER_SECOND : 0;
        }
        return queue.waiterCount() > 0 ? queue.unitsPerSecond() : 0;
    }

    private boolean isLimiting(ViewBacklog.Entry entry) {
        return (hasDelayedWrites || entry.lagMillis() >= kind.triggerLagMillis)
                && (kind == Kind.BULK || (entry.appliedEntriesPerSecond() > 0 && !entry.hasFanOut()));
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
