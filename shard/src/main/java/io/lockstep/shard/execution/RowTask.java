package io.lockstep.shard.execution;

import io.lockstep.sql.SqlError;

/** Repeatable work on the rows of a shard. */
public interface RowTask {
    /** Runs from the start, and returns false if {@code source} threw {@link WouldBlockException}. */
    boolean run(RowReader source);

    /** Ends a task whose expressions were cancelled. A task without expressions never is. */
    default void abort(SqlError cause) {
        throw new IllegalStateException("a task without expressions was aborted: " + cause.message());
    }
}
