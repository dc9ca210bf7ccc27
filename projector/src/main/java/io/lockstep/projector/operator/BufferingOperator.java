package io.lockstep.projector.operator;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** An operator whose unit of work yields several changes. */
public abstract class BufferingOperator extends Operator {
    private final List<Object[]> rows = new ArrayList<>();
    private final LongArrayList weights = new LongArrayList();
    private int readIndex;
    private boolean isStepComplete;

    /** Does a bounded unit of work, which may {@link #enqueue} changes. {@code CHANGE} means that it made progress. */
    protected abstract PollResult advance();

    protected final void enqueue(Object[] row, long weight) {
        rows.add(row);
        weights.add(weight);
    }

    @Override
    public final PollResult poll() {
        while (readIndex == rows.size()) {
            readIndex = 0;
            rows.clear();
            weights.clear();
            if (isStepComplete) {
                isStepComplete = false;
                return pause(PollResult.END);
            }
            PollResult result = advance();
            if (result == PollResult.PENDING) {
                return pause(result);
            }
            isStepComplete = result == PollResult.END;
        }
        int index = readIndex++;
        return emit(rows.get(index), weights.getLong(index));
    }
}
