package io.lockstep.shard.execution;

/** Repeatable work on the rows of a shard. */
public interface RowTask {
    /** Runs from the start, and returns false if {@code source} threw {@link WouldBlockException}. */
    boolean run(RowReader source);
}
