package io.lockstep.projector.operator;

import org.jspecify.annotations.Nullable;

/**
 * Drops two adjacent changes that cancel each other. A join emits such a pair for each match of an updated row that only
 * a filter uses, unless the filter's result changes.
 */
public final class UnchangedRowFilter extends Operator {
    /** A wider row is passed on without a copy. */
    private static final int MAX_HELD_ROW_BYTES = 8 << 10;

    private final Operator input;
    private final RowBuffer heldRow;

    /** 0 while no row is held. */
    private long heldWeight;

    /** A result of the input that has released the held row, and has yet to be handled. */
    private @Nullable PollResult deferredResult;

    public UnchangedRowFilter(StepContext context, Operator input) {
        this.input = input;
        heldRow = new RowBuffer(context);
    }

    @Override
    public PollResult poll() {
        while (true) {
            PollResult result = deferredResult != null ? deferredResult : input.poll();
            deferredResult = null;
            if (heldWeight != 0 && result != PollResult.PENDING) {
                long weight = heldWeight;
                heldWeight = 0;
                if (result == PollResult.END || input.weight() != -weight || !heldRow.isIdentical(input.row())) {
                    deferredResult = result;
                    return emit(heldRow.row(), weight);
                }
            } else if (result != PollResult.CHANGE) {
                return pause(result);
            } else if (input.row().length() > MAX_HELD_ROW_BYTES) {
                return emit(input.row(), input.weight());
            } else {
                heldRow.copyRow(input.row());
                heldWeight = input.weight();
            }
        }
    }
}
