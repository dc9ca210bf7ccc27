package io.lockstep.projector.stage;

/** A source of changes from outside the stage. */
public interface StageInput {
    /** What an input knows about the next cut, ordered so that the greatest value decides for the stage. */
    enum Readiness {
        UNCHANGED,
        CHANGED,
        UNAVAILABLE
    }

    /** Prepares to deliver the changes of {@code cut}. It is called again until every input is available. */
    Readiness prepareStep(long cut);

    void close();
}
