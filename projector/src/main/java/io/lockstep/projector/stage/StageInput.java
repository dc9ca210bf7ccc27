package io.lockstep.projector.stage;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Set;

/** A source of changes from outside the stage. */
public interface StageInput {
    /** What an input knows about the next step, ordered so that the greatest value decides for the stage. */
    enum Readiness {
        UNCHANGED,
        CHANGED,
        UNAVAILABLE,
        /** Unavailable until the input wakes this stage in particular. */
        AWAITING_STREAM
    }

    /** Prepares to deliver the changes of a range of cuts. It is called again until every input is available. */
    Readiness prepareStep(long firstCut, long lastCut);

    /**
     * Adds the sources that tell an {@link IdleGroup} of this input's progress, and the tables whose changes it needs.
     * Returns false if the input cannot be suspended now.
     */
    boolean collectSources(Set<ProgressSource> sources, LongSet storageIds);

    /** Follows {@link #collectSources}. The input still wakes its stage for anything but a change of those tables. */
    void suspend();

    void resume(long nextCut);

    void close();

    /** Returns the size of a large frame that the input is reading, which no pool counts. */
    default long getHeldBytes() {
        return 0;
    }
}
