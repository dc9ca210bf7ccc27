package io.lockstep.projector.input;

import io.lockstep.projector.operator.StepContext;
import io.lockstep.storage.ByteKey;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one table over a span of cuts, with the successive changes of a row combined into one. It holds a
 * bounded number of rows and releases the least recently changed first, so the rows that change often stay to the end.
 */
final class MergedChanges {
    /** Replicas must combine the same changes, so this does not depend on a node's memory. */
    private static final long MAX_HELD_BYTES = 4 << 20;

    private final StepContext context;
    private final CutCursor cursor;
    private final TableChanges cutChanges;
    private final long lastCut;
    private final LinkedHashMap<ByteKey, RowChange> heldChanges = new LinkedHashMap<>();

    private long nextCut;
    private long heldBytes;

    MergedChanges(StepContext context, CutCursor cursor, TableChanges cutChanges, long firstCut, long lastCut) {
        this.context = context;
        this.cursor = cursor;
        this.cutChanges = cutChanges;
        this.nextCut = firstCut;
        this.lastCut = lastCut;
    }

    /** Returns the next change, or null if the step must pause or {@link #isComplete}. */
    @Nullable
    RowChange poll() {
        while (heldBytes <= MAX_HELD_BYTES && !hasReadAllCuts()) {
            if (context.shouldYield() || !readNext()) {
                return null;
            }
        }
        if (heldChanges.isEmpty()) {
            return null;
        }
        RowChange oldest = heldChanges.pollFirstEntry().getValue();
        heldBytes -= oldest.estimateCopyBytes();
        return oldest;
    }

    boolean isComplete() {
        return hasReadAllCuts() && heldChanges.isEmpty();
    }

    private boolean hasReadAllCuts() {
        return nextCut > lastCut && !cutChanges.hasNext();
    }

    private boolean readNext() {
        if (cutChanges.hasNext()) {
            RowChange change = cutChanges.poll();
            if (change != null) {
                hold(change);
            }
            return change != null;
        }
        cutChanges.close();
        CutChanges changes = cursor.readCut(nextCut);
        if (changes != null) {
            cutChanges.open(changes);
            nextCut++;
        }
        return changes != null;
    }

    private void hold(RowChange change) {
        ByteKey key = change.copyKey();
        RowChange earlier = heldChanges.remove(key);
        RowChange combined = RowChange.combine(earlier == null ? change : earlier, change);
        heldBytes += combined.estimateCopyBytes() - (earlier == null ? 0 : earlier.estimateCopyBytes());
        heldChanges.put(key, combined);
    }
}
