package io.lockstep.projector.stage;

import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/** Something whose progress the inputs of an idle stage follow. Stages with equal sources form one {@link IdleGroup}. */
public interface ProgressSource {
    /** Starts at {@code firstCut}. When a cut may have arrived, the source runs {@code onProgress} or wakes all stages. */
    Reader openReader(long firstCut, Runnable onProgress);

    /** Reads the cuts of a source in ascending order. */
    interface Reader {
        /** Returns the storage ids of the tables that {@code cut} changes, or null if it has not arrived. */
        @Nullable
        LongSet findChangedTables(long cut);

        void close();
    }
}
