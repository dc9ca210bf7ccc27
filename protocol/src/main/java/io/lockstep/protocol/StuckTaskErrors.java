package io.lockstep.protocol;

import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;

/** The errors for work that a node refuses because {@link io.lockstep.runtime.work.TaskTracker#wasStuck} is true. */
public final class StuckTaskErrors {
    public static final SqlError REQUEST = new SqlError(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the statement stopped a node by exceeding the CPU time limit of an event loop task");

    public static final SqlError INDEX = new SqlError(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the view or index stopped a node by exceeding the CPU time limit of an event loop task;"
                    + " drop it, correct its rows or its definition, and create it again");

    private StuckTaskErrors() {}
}
