package io.lockstep.projector.operator;

import io.lockstep.projector.state.MultisetTable;
import io.lockstep.projector.state.SortedMultiset;
import io.lockstep.projector.state.StageState;
import io.lockstep.storage.RowCodec;

/** Replaces the changes of each step by their net effect: first the retractions, then the insertions. */
public final class ConsolidateOperator extends Operator {
    private static final byte[] RETRACTIONS_KEY = {0};
    private static final byte[] INSERTIONS_KEY = {1};

    private final StepContext context;
    private final Operator input;
    private final MultisetTable netChanges;
    private boolean isInputComplete;

    public ConsolidateOperator(StepContext context, StageState state, Operator input) {
        this.context = context;
        this.input = input;
        netChanges = new MultisetTable(state);
    }

    @Override
    public PollResult poll() {
        while (!isInputComplete) {
            PollResult result = input.poll();
            if (result == PollResult.PENDING) {
                return result;
            } else if (result == PollResult.CHANGE) {
                addChange(RowCodec.encode(input.row()), input.weight());
            }
            isInputComplete = result == PollResult.END;
        }
        if (context.shouldYield()) {
            return PollResult.PENDING;
        }
        int sign = getChanges(-1).totalWeight() > 0 ? -1 : 1;
        SortedMultiset.Cursor first = getChanges(sign).findFirst();
        if (first == null) {
            isInputComplete = false;
            return PollResult.END;
        }
        byte[] row = first.element();
        long copyCount = first.weight();
        getChanges(sign).add(row, -copyCount);
        return emit(RowCodec.decode(row), sign * copyCount);
    }

    private void addChange(byte[] row, long weight) {
        long cancelledCount = Math.min(Math.abs(weight), getChanges(-weight).getWeight(row));
        if (cancelledCount > 0) {
            getChanges(-weight).add(row, -cancelledCount);
        }
        if (Math.abs(weight) > cancelledCount) {
            getChanges(weight).add(row, Math.abs(weight) - cancelledCount);
        }
    }

    private SortedMultiset getChanges(long sign) {
        return netChanges.get(sign < 0 ? RETRACTIONS_KEY : INSERTIONS_KEY);
    }
}
