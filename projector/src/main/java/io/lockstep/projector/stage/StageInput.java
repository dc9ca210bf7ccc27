package io.lockstep.projector.stage;

/** A source of changes from outside the stage. */
public interface StageInput {
    /** What an input knows about the next step, ordered so that the greatest value decides for the stage. */
    enum Readiness {
        UNCHANGED,
        CHANGED,
        UNAVAILABLE
    }

    /** Prepares to deliver the changes of a range of cuts. It is called again until every input is available. */
    Readiness prepareStep(long firstCut, long lastCut);

    void close();
}
