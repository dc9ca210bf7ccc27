package io.lockstep.sql.executor;

import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.TuningConfig;
import io.lockstep.runtime.work.BackgroundScheduler;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.type.ValueCosts;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The scheduling state and resources that the operators of one execution share. */
final class ExecutionTask {

    /** A slice off the loop is longer, which amortizes the two thread switches. */
    private static final int OFF_LOOP_SLICE_FACTOR = 8;

    /** More than the budget of one row, so that a slice always gets past its first row. */
    private static final long MAX_SLICE_METER_UNITS = 2 * WorkMeter.BUDGET_UNITS;

    private static final long EXCESS_GRANT_BYTES = 256 << 10;

    private final EvaluationContext context;
    private final ExecutionResources resources;
    private final TieBreaking tieBreaking;
    private final Runnable onResume;
    private final SpillFile spillFile;
    private WorkMeter meter = WorkMeter.getCurrent();
    private long remainingWorkUnits;
    private long sliceEndMeterUnits;
    private long excessBytes;
    private long coveredExcessBytes;
    private long unreservedBytes;
    private long maxNarrowRowBytes;

    /** While a slice runs off the loop, what the loop has to do to the operators afterwards; otherwise null. */
    private @Nullable List<Runnable> deferredEvents;

    private @Nullable SqlError failure;

    ExecutionTask(EvaluationContext context, ExecutionResources resources, TieBreaking tieBreaking, Runnable onResume) {
        this.tieBreaking = tieBreaking;
        this.context = context;
        this.resources = resources;
        this.onResume = onResume;
        this.spillFile = new SpillFile(this, resources);
    }

    EvaluationContext context() {
        return context;
    }

    TieBreaking tieBreaking() {
        return tieBreaking;
    }

    TuningConfig tuning() {
        return resources.tuning();
    }

    SpillFile spillFile() {
        return spillFile;
    }

    OperatorMemory createReservation() {
        return new OperatorMemory(this, resources.memory());
    }

    void startSlice() {
        if (failure != null) {
            throw new SqlException(failure);
        }
        meter = WorkMeter.getCurrent();
        remainingWorkUnits = (long) resources.sliceWorkUnits() * (meter.isInComputation() ? OFF_LOOP_SLICE_FACTOR : 1);
        sliceEndMeterUnits = meter.isInComputation() ? Long.MAX_VALUE : meter.getTotalUnits() + MAX_SLICE_METER_UNITS;
    }

    /** Hands the operators to another thread, until {@link #applyDeferredEvents}. */
    void deferEvents() {
        deferredEvents = new ArrayList<>();
    }

    void applyDeferredEvents() {
        List<Runnable> events = requireNonNull(deferredEvents);
        deferredEvents = null;
        events.forEach(this::applyEvent);
    }

    /** Runs {@code event}, which changes an operator, as soon as no slice is running, and then schedules a slice. */
    void applyEvent(Runnable event) {
        if (deferredEvents != null) {
            deferredEvents.add(event);
        } else {
            event.run();
            onResume.run();
        }
    }

    /** Charges {@code row} and returns it, or suspends until there is memory for it. The caller then computes it again. */
    Object[] admitComputedRow(Object[] row) {
        long rowBytes = ValueCosts.chargeRow(row);
        if (!tryAdmitRow(rowBytes)) {
            context.prepareReevaluation();
            throw awaitAdmission(rowBytes);
        }
        return row;
    }

    /** Accounts for a row that has already arrived. Waiting would hold it uncounted, so this fails if it does not fit. */
    void admitReceivedRow(long rowBytes) {
        if (!tryAdmitRow(rowBytes)) {
            throw WorkMeter.callOnLoop(resources.wideRows()::isWaiting)
                    ? awaitAdmission(rowBytes)
                    : resources.wideRows().createExhaustedError(rowBytes);
        }
    }

    private boolean tryAdmitRow(long rowBytes) {
        if (rowBytes <= WideRowMemory.MAX_NARROW_ROW_BYTES) {
            maxNarrowRowBytes = Math.max(maxNarrowRowBytes, rowBytes);
            return true;
        }
        return WorkMeter.callOnLoop(() -> resources.wideRows().tryAdmitRow(rowBytes));
    }

    private Suspension awaitAdmission(long rowBytes) {
        WorkMeter.runOnLoop(() -> resources.wideRows().awaitAdmission(rowBytes, this::resume, this::fail));
        return new Suspension();
    }

    /** Counts memory of an operator beyond the pool of the operators. */
    boolean tryAddExcess(long byteCount) {
        if (excessBytes + byteCount > coveredExcessBytes) {
            long totalBytes = excessBytes + Math.max(byteCount, EXCESS_GRANT_BYTES);
            if (!WorkMeter.callOnLoop(() -> resources.wideRows().tryCoverExcess(totalBytes))) {
                return false;
            }
            coveredExcessBytes = totalBytes;
        }
        excessBytes += byteCount;
        return true;
    }

    void removeExcess(long byteCount) {
        excessBytes -= byteCount;
    }

    /** Records a change of what an operator holds without a reservation. */
    void addUnreservedBytes(long byteCount) {
        unreservedBytes += byteCount;
    }

    long estimateUnreservedBytes() {
        return unreservedBytes + maxNarrowRowBytes;
    }

    void chargeWork() {
        chargeWork(1);
    }

    /** Suspends the execution if its slice is used up or the disk is behind. */
    void chargeWork(int workUnits) {
        if (spillFile.isCongested()) {
            throw new Suspension();
        }
        // If uninterruptible work has exceeded the previous row's budget, this moves the execution off the loop.
        meter.addUnits(0);
        meter.startStep();
        if (remainingWorkUnits <= 0 || meter.getTotalUnits() > sliceEndMeterUnits) {
            WorkMeter.runOnLoop(this::resume);
            throw new Suspension();
        }
        remainingWorkUnits -= workUnits;
        BackgroundScheduler.yieldIfDue(remainingWorkUnits);
    }

    /** Schedules another slice. */
    private void resume() {
        applyEvent(() -> {});
    }

    void fail(SqlError error) {
        applyEvent(() -> failure = failure == null ? error : failure);
    }

    /** Runs {@code work} off the loop, and then {@code onSuccess} and another slice. */
    <T> void runBlocking(Callable<T> work, Consumer<T> onSuccess) {
        WorkMeter.runOnLoop(() -> resources
                .loop()
                .runBlocking(
                        work,
                        result -> applyEvent(() -> onSuccess.accept(result)),
                        cause -> fail(TemporaryFile.convertFailure(cause))));
    }
}
