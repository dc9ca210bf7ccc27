package io.lockstep.view.table;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.BitSet;

/** Block ids that become due at non-decreasing cuts. An id is queued at most once. */
final class VacuumQueue {
    private final IntArrayFIFOQueue ids = new IntArrayFIFOQueue();
    private final LongArrayFIFOQueue dueCuts = new LongArrayFIFOQueue();
    private final BitSet queuedIds = new BitSet();

    boolean contains(int id) {
        return queuedIds.get(id);
    }

    void addIdsTo(BitSet target) {
        target.or(queuedIds);
    }

    long getHeapBytes() {
        return (long) ids.size() * (Integer.BYTES + Long.BYTES);
    }

    void add(int id, long dueCut) {
        if (!contains(id)) {
            queuedIds.set(id);
            ids.enqueue(id);
            dueCuts.enqueue(dueCut);
        }
    }

    /** Returns a taken id to the head of the queue. */
    void addFirst(int id, long dueCut) {
        queuedIds.set(id);
        ids.enqueueFirst(id);
        dueCuts.enqueueFirst(dueCut);
    }

    IntArrayList takeDueIds(long cut, int maxCount) {
        IntArrayList dueIds = new IntArrayList();
        while (dueIds.size() < maxCount && isDue(cut)) {
            dueCuts.dequeueLong();
            dueIds.add(ids.dequeueInt());
            queuedIds.clear(dueIds.topInt());
        }
        return dueIds;
    }

    boolean isDue(long cut) {
        return !ids.isEmpty() && dueCuts.firstLong() <= cut;
    }
}
