package io.lockstep.projector.operator.aggregate;

import io.lockstep.projector.state.SortedMultiset;
import io.lockstep.projector.state.StageState;
import io.lockstep.projector.state.StateQueue;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.PackedRow;

/**
 * The groups that changed in the current step, each with its previous output row, or with its keys if it had none. The
 * first groups keep their order, and further ones are sorted, which suits a view. All but a few kilobytes is stage state.
 */
final class ChangedGroups {
    /** Replicas must emit groups in the same order, so this is part of the stored format. */
    private static final int MAX_UNSORTED_COUNT = 16384;

    /** An element of either collection is whether the group had output, and then its row. */
    private final StateQueue unsorted;

    private final SortedMultiset sorted;
    private final ByteWriter element = new ByteWriter();
    private final PackedRow row = new PackedRow();
    private long addedCount;

    ChangedGroups(StageState state) {
        unsorted = new StateQueue(state);
        sorted = new SortedMultiset(state).select(new ByteWriter());
    }

    /** Returns the writer for the row of the next group. {@link #finishGroup} must follow. */
    ByteWriter startGroup(boolean hadOutput) {
        element.reset();
        element.writeBoolean(hadOutput);
        return element;
    }

    void finishGroup() {
        if (addedCount++ < MAX_UNSORTED_COUNT) {
            unsorted.add(element);
        } else {
            sorted.add(element, 1);
        }
        element.resetAndTrim();
    }

    /** Removes the next group and makes it the current one, or returns false if there is none. */
    boolean poll() {
        element.resetAndTrim();
        if (!unsorted.isEmpty()) {
            unsorted.removeFirst(element);
        } else if (addedCount > MAX_UNSORTED_COUNT && sorted.seekFirst()) {
            sorted.copyElement(element);
            sorted.add(element, -1);
        } else {
            addedCount = 0;
            row.clear();
            return false;
        }
        row.wrapLazily(element.array(), 1, element.size() - 1);
        return true;
    }

    boolean hadOutput() {
        return element.array()[0] != 0;
    }

    PackedRow row() {
        return row;
    }
}
