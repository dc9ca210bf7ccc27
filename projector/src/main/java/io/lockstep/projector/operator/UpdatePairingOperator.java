package io.lockstep.projector.operator;

import io.lockstep.storage.PackedRow;
import org.jspecify.annotations.Nullable;

/**
 * Recognises an update, which is a retraction directly followed by an insertion, and drops it if the row is unchanged.
 * Before a join, that saves a whole fan-out.
 */
public final class UpdatePairingOperator extends Operator {
    private final Operator input;
    private final boolean emitsInsertionFirst;
    private final RowBuffer retractedRow;
    private boolean holdsRetraction;

    /** A result of the input that ended the wait for an insertion, and has yet to be handled. */
    private @Nullable PollResult deferredResult;

    /** The weight of the second half of the current update, or 0. */
    private int remainingWeight;

    /** With {@code emitsInsertionFirst}, an outer join does not null-extend all matches in the middle of an update. */
    public UpdatePairingOperator(StepContext context, Operator input, boolean emitsInsertionFirst) {
        retractedRow = new RowBuffer(context);
        this.input = input;
        this.emitsInsertionFirst = emitsInsertionFirst;
    }

    @Override
    public PollResult poll() {
        if (remainingWeight != 0) {
            return emitHalf(remainingWeight, 0);
        }
        while (true) {
            PollResult result = deferredResult != null ? deferredResult : input.poll();
            deferredResult = null;
            long inputWeight = result == PollResult.CHANGE ? input.weight() : 0;
            if (holdsRetraction && result != PollResult.PENDING) {
                holdsRetraction = false;
                if (inputWeight != 1) {
                    deferredResult = result;
                    return emit(retractedRow.row(), -1);
                }
                if (!retractedRow.isIdentical(input.row())) {
                    return emitsInsertionFirst ? emitHalf(1, -1) : emitHalf(-1, 1);
                }
            } else if (inputWeight == -1) {
                holdsRetraction = true;
                retractedRow.copyRow(input.row());
            } else if (result != PollResult.CHANGE) {
                if (!holdsRetraction) {
                    retractedRow.clear();
                }
                return pause(result);
            } else {
                return emit(input.row(), inputWeight);
            }
        }
    }

    /** Returns the row whose insertion follows the current retraction as part of one update, if there is one. */
    @Nullable
    PackedRow findReplacement() {
        return remainingWeight > 0 ? input.row() : null;
    }

    private PollResult emitHalf(int weight, int nextWeight) {
        remainingWeight = nextWeight;
        return emit(weight > 0 ? input.row() : retractedRow.row(), weight);
    }
}
