package io.lockstep.projector.operator;

import io.lockstep.sql.SqlError;

/** What the operators of a stage need from their scheduler. */
public interface StepContext {
    /** Counts one unit of work, and returns true if the operator must return {@code PENDING} instead of doing it. */
    boolean shouldYield();

    /** Returns whether this step produces the initial content. */
    boolean isInitialStep();

    /** Emits a weighted error row in place of a row whose expression failed. */
    void emitError(SqlError error, long weight);
}
