package io.lockstep.projector.input;

import io.lockstep.projector.operator.RecentChanges;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.MemoryReservation;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one table over a span of cuts, with the successive changes of a row combined into one. It holds a
 * bounded number of rows and releases the least recently changed first, so the rows that change often stay to the end.
 */
final class MergedChanges {
    /** Replicas must combine the same changes, so this does not depend on a node's memory. */
    private static final long MAX_HELD_BYTES = 4 << 20;

    /** Like the limit, it decides which changes are combined, and so is part of the stored format. */
    private static final int CHANGE_OVERHEAD_BYTES = 200;

    /** Beyond this size it waits for memory for the whole limit, which bounds the sum over all sources. */
    private static final long MAX_UNRESERVED_BYTES = 64 << 10;

    private final StepContext context;
    private final ShardInputs inputs;
    private final CutCursor cursor;
    private final TableChanges cutChanges;

    /** A value is the length of each image, and then the images. */
    private RecentChanges heldChanges = new RecentChanges();

    private final ByteWriter earlierImage = new ByteWriter();
    private final RowChange earlierChange = new RowChange();
    private @Nullable Cancellable memoryRequest;
    private @Nullable MemoryReservation memory;
    private long nextCut;
    private long lastCut;
    private long heldBytes;

    MergedChanges(StepContext context, ShardInputs inputs, ShardSet shards, TableChanges cutChanges) {
        this.context = context;
        this.inputs = inputs;
        this.cursor = new CutCursor(inputs, shards);
        this.cutChanges = cutChanges;
    }

    void selectCuts(long firstSelectedCut, long lastSelectedCut) {
        nextCut = firstSelectedCut;
        lastCut = lastSelectedCut;
        cursor.seek(firstSelectedCut);
    }

    /** Moves {@code change} to the next change, or returns false if the step must pause or {@link #isComplete}. */
    boolean poll(RowChange change) {
        while (heldBytes <= MAX_HELD_BYTES && !hasReadAllCuts()) {
            if (context.shouldYield() || !hasMemory() || !readNext(change)) {
                return false;
            }
        }
        if (heldChanges.size() == 0) {
            return false;
        }
        heldChanges.removeOldest();
        readRemovedChange(change);
        return true;
    }

    boolean isComplete() {
        return hasReadAllCuts() && heldChanges.size() == 0;
    }

    /** Follows {@link #release} once the next step has its own reader. A new one would subscribe to every shard again. */
    void releaseReader() {
        cursor.release();
    }

    /** Frees the held changes, until the next {@link #selectCuts}. */
    void release() {
        heldChanges = new RecentChanges();
        if (memoryRequest != null) {
            memoryRequest.cancel();
            memoryRequest = null;
        }
        if (memory != null) {
            memory.release();
            memory = null;
        }
    }

    private boolean hasReadAllCuts() {
        return nextCut > lastCut && !cutChanges.hasNext();
    }

    /** A holder of this memory may wait for a spilled page, so a source never waits for it while it holds such a page. */
    private boolean hasMemory() {
        if (memory != null || (heldBytes <= MAX_UNRESERVED_BYTES && !cutChanges.hasSpilledPages())) {
            return true;
        }
        if (memoryRequest == null) {
            memoryRequest = inputs.memory()
                    .mergedChanges()
                    .reserveWhenAvailable(MAX_HELD_BYTES, inputs.loop(), granted -> {
                        memory = granted;
                        inputs.notifyProgress();
                    });
        }
        return false;
    }

    private boolean readNext(RowChange change) {
        if (cutChanges.hasNext()) {
            boolean isAvailable = cutChanges.poll(change);
            if (isAvailable) {
                holdChange(change);
            }
            return isAvailable;
        }
        cutChanges.close();
        CutChanges changes = cursor.readCut(nextCut);
        if (changes != null) {
            cutChanges.open(changes);
            nextCut++;
        }
        return changes != null;
    }

    private void holdChange(RowChange change) {
        RowChange first = change;
        if (heldChanges.remove(change.bytes, change.keyOffset, change.keyLength)) {
            // Adding an entry may overwrite the removed one.
            readRemovedChange(earlierChange);
            earlierImage.writeBytes(
                    earlierChange.bytes, earlierChange.beforeOffset, Math.max(0, earlierChange.beforeLength));
            earlierChange.bytes = earlierImage.array();
            earlierChange.beforeOffset = 0;
            first = earlierChange;
        }
        ByteWriter value = heldChanges.add(change.bytes, change.keyOffset, change.keyLength);
        value.writeInt(first.beforeLength);
        value.writeInt(change.afterLength);
        value.reserve(Math.max(0, first.beforeLength) + Math.max(0, change.afterLength));
        value.writeBytes(first.bytes, first.beforeOffset, Math.max(0, first.beforeLength));
        value.writeBytes(change.bytes, change.afterOffset, Math.max(0, change.afterLength));
        heldChanges.finishEntry();
        heldBytes += computeHeldBytes(change.keyLength, first.beforeLength, change.afterLength);
        earlierImage.resetAndTrim();
        earlierChange.clear();
    }

    private void readRemovedChange(RowChange target) {
        ByteReader value = new ByteReader(heldChanges.array(), heldChanges.valueOffset(), heldChanges.valueLength());
        target.bytes = heldChanges.array();
        target.keyOffset = heldChanges.keyOffset();
        target.keyLength = heldChanges.keyLength();
        target.beforeLength = value.readInt();
        target.afterLength = value.readInt();
        target.beforeOffset = value.skip(Math.max(0, target.beforeLength));
        target.afterOffset = value.position();
        heldBytes -= computeHeldBytes(target.keyLength, target.beforeLength, target.afterLength);
    }

    private static long computeHeldBytes(int keyLength, int beforeLength, int afterLength) {
        return CHANGE_OVERHEAD_BYTES + 2L * keyLength + Math.max(0, beforeLength) + Math.max(0, afterLength);
    }
}
