package io.lockstep.view.table;

import com.google.common.primitives.Longs;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.BitSet;

/**
 * Marks the chunks whose rows are all deleted. A row that changes in every cut leaves a long run of them until its
 * history expires, and readers of that row skip the run. A mark is only a hint, so it is not stored.
 */
final class EmptyChunks {
    private static final VarHandle CUTS = MethodHandles.arrayElementVarHandle(long[].class);

    /** Saves the writer a cache miss in {@link #emptySinceCuts} for an ordinary chunk. */
    private final BitSet markedIds = new BitSet();

    private volatile long[] emptySinceCuts = {};

    /** Records that chunk {@code id} has no row from {@code cut} on. Zero removes the mark. */
    void set(int id, long cut) {
        if (cut == 0 && !markedIds.get(id)) {
            return;
        }
        markedIds.set(id, cut != 0);
        long[] cuts = Longs.ensureCapacity(emptySinceCuts, id + 1, id / 2);
        CUTS.setRelease(cuts, id, cut);
        emptySinceCuts = cuts;
    }

    /** Thread-safe, for a published {@code cut}. */
    boolean isEmptyAt(int id, long cut) {
        long[] cuts = emptySinceCuts;
        long emptySinceCut = id < cuts.length ? (long) CUTS.getAcquire(cuts, id) : 0;
        return emptySinceCut != 0 && emptySinceCut <= cut;
    }
}
