package io.lockstep.projector.operator;

import io.lockstep.storage.PackedRow;

/** Inserts one row without columns in the initial step, if this partition owns it. */
public final class SingleRowOperator extends Operator {
    private final StepContext context;
    private boolean isRowPending;

    public SingleRowOperator(StepContext context, boolean ownsRow) {
        this.context = context;
        this.isRowPending = ownsRow;
    }

    @Override
    public PollResult poll() {
        if (!isRowPending || !context.isInitialStep()) {
            return PollResult.END;
        }
        isRowPending = false;
        return emit(new PackedRow(), 1);
    }
}
