package io.lockstep.sql.executor;

import org.jspecify.annotations.Nullable;

/** The state of one aggregate in one group. */
interface Accumulator {
    /** Adds the arguments that start at {@code row[column]}, and returns by how many bytes the state grew. */
    long addArguments(Object[] row, int column);

    @Nullable
    Object getResult();
}
