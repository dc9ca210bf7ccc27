package io.lockstep.projector.operator;

import io.lockstep.runtime.work.WorkInterruption;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.packed.PackedContext;
import io.lockstep.storage.PackedRow;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an operator's expressions for one row at a time: on the loop, or as a computation if they exceed the work
 * budget. The operator waits for that row, so its output does not depend on where the row was evaluated.
 */
final class RowEvaluation<T> {
    private final StepContext context;
    private final BiFunction<PackedRow, PackedContext, T> function;
    private final PackedContext scope = new PackedContext();
    private boolean isPending;
    private @Nullable Supplier<T> outcome;

    /** {@code function} must be repeatable, and may run on another thread. */
    RowEvaluation(StepContext context, BiFunction<PackedRow, PackedContext, T> function) {
        this.context = context;
        this.function = function;
    }

    /** Returns whether the last {@link #tryEvaluate} returned null, and must be repeated with the same row. */
    boolean isPending() {
        return isPending;
    }

    /** Returns or throws the outcome for {@code row}, or returns null if the operator has to wait for it. */
    @Nullable
    T tryEvaluate(PackedRow row) {
        if (isPending) {
            Supplier<T> finished = outcome;
            outcome = null;
            isPending = finished == null;
            return finished == null ? null : finished.get();
        }
        WorkMeter meter = context.getWorkMeter();
        long previousLimit = meter.startBudget();
        try {
            return function.apply(row, scope);
        } catch (WorkInterruption _) {
            isPending = true;
            context.startComputation(
                    () -> function.apply(row, scope), result -> outcome = () -> result, this::setFailure);
            return null;
        } finally {
            meter.endBudget(previousLimit);
        }
    }

    private void setFailure(SqlException failure) {
        outcome = () -> {
            throw failure;
        };
    }
}
