package io.lockstep.view.table;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.BitSet;
import java.util.function.IntPredicate;

/** Block ids that become due at non-decreasing cuts. An id is queued at most once. */
final class VacuumQueue {
    private final IntArrayFIFOQueue ids = new IntArrayFIFOQueue();
    private final LongArrayFIFOQueue dueCuts = new LongArrayFIFOQueue();
    private final BitSet queuedIds = new BitSet();

    boolean contains(int id) {
        return queuedIds.get(id);
    }

    void add(int id, long dueCut) {
        if (!contains(id)) {
            queuedIds.set(id);
            ids.enqueue(id);
            dueCuts.enqueue(dueCut);
        }
    }

    /**
     * Passes at most {@code maxCount} ids that are due at {@code cut} to {@code action}. Those for which it returns false
     * stay at the head. Returns whether another call could make progress at once.
     */
    boolean drain(long cut, int maxCount, IntPredicate action) {
        if (!isDue(cut)) {
            return false;
        }
        IntArrayList postponedIds = new IntArrayList();
        for (int i = 0; i < maxCount && isDue(cut); i++) {
            dueCuts.dequeueLong();
            int id = ids.dequeueInt();
            queuedIds.clear(id);
            if (!action.test(id)) {
                postponedIds.add(id);
            }
        }
        for (int id : postponedIds) {
            queuedIds.set(id);
            ids.enqueueFirst(id);
            dueCuts.enqueueFirst(cut);
        }
        return postponedIds.isEmpty() && isDue(cut);
    }

    private boolean isDue(long cut) {
        return !ids.isEmpty() && dueCuts.firstLong() <= cut;
    }
}
