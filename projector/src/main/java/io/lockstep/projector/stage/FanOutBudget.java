package io.lockstep.projector.stage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.math.LongMath;
import io.lockstep.projector.operator.FanOutPolicy;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.CutIterator;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.cluster.FanOutProgress;
import io.lockstep.protocol.cluster.MergedCuts;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.stream.StreamId;

/**
 * Limits the fan-outs of one stage. The rows that its joins rewrite are a debt, which is repaid as the cuts' times advance. While the debt
 * exceeds the budget, further fan-outs are deferred to the end of a span of {@link MergedCuts}, which the controller
 * announces once the view has caught up. The debt depends only on the input, so replicas defer the same changes.
 * See journal/design/fan-out-backlogs.md.
 */
final class FanOutBudget implements FanOutPolicy {
    /** With the default budget, this repays 400,000 rows per second, which one view writer can apply. */
    private static final long MICROS_PER_BUDGET = MILLISECONDS.toMicros(330);

    private final DataflowDefinition definition;
    private final ClusterView cluster;
    private final CutIterator cuts;
    private final StageOutput output;
    private final StepContext.ErrorSink errors;
    private final boolean isViewStage;
    private final long minLargeRowCount;

    /** The debt from the earlier steps. */
    private long debtRows;

    /** The time of the cut up to which {@link #debtRows} is repaid. Only large changes need that time, and so advance it. */
    private long repaidMicros;

    /** Whether the stream holds {@link MergedCuts#SKIPPED_CUT_ERROR}. */
    private boolean isDeferring;

    private long stepCut;
    private long repaidCut = ReplicaProgress.NO_CUT;
    private boolean isInitialStep;
    private boolean endsSpan;
    private boolean isWaiting;
    private long joinedRowCount;
    private long expectedRowCount;
    private long startBytes;
    private FanOutProgress largeStep = FanOutProgress.NONE;

    FanOutBudget(
            DataflowDefinition definition,
            StageId id,
            StageCheckpoint checkpoint,
            ClusterView cluster,
            CutIterator cuts,
            StageOutput output,
            StepContext.ErrorSink errors) {
        this.definition = definition;
        this.cluster = cluster;
        this.cuts = cuts;
        this.output = output;
        this.errors = errors;
        isViewStage = id.stage() == StreamId.VIEW_STAGE;
        minLargeRowCount = DataflowDefinition.computeMinLargeRowCount(definition.fanOutBudgetRows());
        debtRows = checkpoint.debtRows();
        repaidMicros = checkpoint.repaidMicros();
        isDeferring = checkpoint.isDeferring();
    }

    long getDebtRows() {
        return debtRows;
    }

    long getRepaidMicros() {
        return repaidMicros;
    }

    boolean isDeferring() {
        return isDeferring;
    }

    /** Returns the cut of the running step if that waits for a span, or else {@link ReplicaProgress#NO_CUT}. */
    long getDeferredCut() {
        return isWaiting ? stepCut : ReplicaProgress.NO_CUT;
    }

    /** Returns the progress of the running or last large step. */
    FanOutProgress getLargeStep() {
        return largeStep;
    }

    /** Returns whether the step applies deferred changes, and so must run even without input. */
    boolean startStep(long cut, boolean isInitial, MergedCuts mergedCuts) {
        MergedCuts.Span span = mergedCuts.findSpan(cut);
        stepCut = cut;
        isInitialStep = isInitial;
        endsSpan = span != null && span.lastCut() == cut;
        joinedRowCount = 0;
        expectedRowCount = 0;
        startBytes = output.getTotalBytes();
        return endsSpan && isDeferring;
    }

    void finishStep() {
        if (definition.fanOutBudgetRows() == 0 || isInitialStep) {
            return;
        }
        if (endsSpan && isDeferring) {
            errors.accept(MergedCuts.SKIPPED_CUT_ERROR, -1);
            isDeferring = false;
        }
        debtRows = (endsSpan ? 0 : debtRows) + joinedRowCount;
        expectedRowCount = joinedRowCount;
        recordProgress();
    }

    /** Follows each slice of a step. */
    void recordProgress() {
        long byteCount = isViewStage ? output.getTotalBytes() - startBytes : 0;
        long rowCount = Math.max(joinedRowCount, expectedRowCount);
        boolean hasManyRows = rowCount > definition.fanOutBudgetRows();
        if (definition.fanOutBudgetRows() > 0
                && !isInitialStep
                && (hasManyRows || byteCount >= definition.getLargeStepBytes() || largeStep.largeCut() == stepCut)) {
            largeStep = new FanOutProgress(
                    stepCut,
                    hasManyRows ? joinedRowCount : 0,
                    hasManyRows ? rowCount : 0,
                    byteCount,
                    ReplicaProgress.NO_CUT,
                    false);
        }
    }

    @Override
    public boolean isLargeFanOut(long matchCount) {
        return matchCount >= minLargeRowCount && !isInitialStep;
    }

    @Override
    public Decision decide() {
        if (!tryRepayDebt()) {
            return Decision.WAIT;
        }
        if (endsSpan || (!isDeferring && debtRows <= definition.fanOutBudgetRows())) {
            return Decision.APPLY;
        }
        if (!isDeferring) {
            isWaiting = cluster.metadata().getMergedCuts(definition.id()).findSpan(stepCut) == null;
            if (isWaiting) {
                return Decision.WAIT;
            }
            errors.accept(MergedCuts.SKIPPED_CUT_ERROR, 1);
            isDeferring = true;
        }
        return Decision.DEFER;
    }

    @Override
    public void addExpectedRows(long rowCount) {
        expectedRowCount = Math.max(expectedRowCount, joinedRowCount) + rowCount;
    }

    @Override
    public void countJoinedRow() {
        joinedRowCount++;
    }

    /** Returns false while the cut of the step is being fetched. */
    private boolean tryRepayDebt() {
        if (repaidCut != stepCut) {
            Cut cut = cuts.findCut(stepCut);
            if (cut == null) {
                return false;
            }
            // A new leader of the controller may have an earlier clock.
            long elapsedMicros = Math.max(0, cut.timeMicros() - repaidMicros);
            debtRows -= Math.min(
                    debtRows,
                    LongMath.saturatedMultiply(elapsedMicros, definition.fanOutBudgetRows()) / MICROS_PER_BUDGET);
            repaidMicros = cut.timeMicros();
            repaidCut = stepCut;
        }
        return true;
    }
}
