package io.lockstep.projector.operator;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Recognises an update, which is a retraction directly followed by an insertion, and drops it if the row is unchanged.
 * Before a join, that saves a whole fan-out.
 */
public class UpdatePairingOperator extends BufferingOperator {
    private final Operator input;
    private final boolean emitsInsertionFirst;
    private Object @Nullable [] retractedRow;

    /** With {@code emitsInsertionFirst}, an outer join does not null-extend all matches in the middle of an update. */
    public UpdatePairingOperator(Operator input, boolean emitsInsertionFirst) {
        this.input = input;
        this.emitsInsertionFirst = emitsInsertionFirst;
    }

    @Override
    protected final PollResult advance() {
        PollResult result = input.poll();
        if (result == PollResult.PENDING) {
            return result;
        }
        Object[] before = retractedRow;
        retractedRow = null;
        long inputWeight = result == PollResult.CHANGE ? input.weight() : 0;
        if (before != null && inputWeight == 1) {
            if (!Arrays.deepEquals(before, input.row())) {
                onUpdate(before, input.row());
            }
            return result;
        }
        if (before != null) {
            onChange(before, -1);
        }
        if (inputWeight == -1) {
            retractedRow = input.row();
        } else if (inputWeight != 0) {
            onChange(input.row(), inputWeight);
        }
        return result;
    }

    void onUpdate(Object[] before, Object[] after) {
        if (emitsInsertionFirst) {
            onChange(after, 1);
            onChange(before, -1);
        } else {
            onChange(before, -1);
            onChange(after, 1);
        }
    }

    void onChange(Object[] row, long weight) {
        enqueue(row, weight);
    }
}
