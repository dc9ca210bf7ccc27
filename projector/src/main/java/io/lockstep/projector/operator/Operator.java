package io.lockstep.projector.operator;

import io.lockstep.storage.PackedRow;

/** Produces the changes of one step after another. No prefix of its output gives a row a negative multiplicity. */
public abstract class Operator {
    /** The outcome of {@link #poll}. */
    public enum PollResult {
        /** {@link #row} and {@link #weight} hold the next change. */
        CHANGE,
        /** The slice is over or an input is not available yet; poll again later. */
        PENDING,
        /** The step is complete. The next poll belongs to the next step. */
        END
    }

    private static final PackedRow NO_ROW = new PackedRow();

    private PackedRow row = NO_ROW;
    private long weight;

    public abstract PollResult poll();

    /** Returns the current row, which is valid until the next poll and must not be modified. */
    public final PackedRow row() {
        return row;
    }

    public final long weight() {
        return weight;
    }

    protected final PollResult emit(PackedRow changedRow, long changeWeight) {
        row = changedRow;
        weight = changeWeight;
        return PollResult.CHANGE;
    }

    /** Returns {@code result}, which is not {@code CHANGE}, and drops the last row, which may be large. */
    protected final PollResult pause(PollResult result) {
        row = NO_ROW;
        return result;
    }
}
