package io.lockstep.projector.operator;

/** Decides when the joins of a stage apply a change with many matches. Every replica gets the same decisions. */
public interface FanOutPolicy {
    /** What happens to the buffered changes at the end of a step. */
    enum Decision {
        APPLY,
        /** They stay buffered, and the cut is skipped. */
        DEFER,
        /** The decision needs newer metadata or an old cut, whose arrival runs the stage again. */
        WAIT
    }

    /** Returns whether a change with {@code matchCount} matches is buffered until the input of the step has ended. */
    boolean isLargeFanOut(long matchCount);

    Decision decide();

    /** Announces the matches of a large change that is being applied, for the estimate of the step's duration. */
    void addExpectedRows(long rowCount);

    /** Counts a match of a change other than its first. */
    void countJoinedRow();
}
