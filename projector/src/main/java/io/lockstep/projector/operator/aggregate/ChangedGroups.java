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
    private final ByteWriter element;
    private final PackedRow row = new PackedRow();
    private long addedCount;
    private boolean hadOutput;

    ChangedGroups(StageState state) {
        element = state.createBuffer();
        unsorted = new StateQueue(state);
        sorted = new SortedMultiset(state).select(new ByteWriter());
    }

    /** Returns the writer for the row of the next group. {@link #finishGroup} must follow. */
    ByteWriter startGroup(boolean hasOutput) {
        ByteWriter output = ++addedCount <= MAX_UNSORTED_COUNT ? unsorted.startElement() : element;
        output.writeBoolean(hasOutput);
        return output;
    }

    void finishGroup() {
        if (addedCount <= MAX_UNSORTED_COUNT) {
            unsorted.finishElement();
        } else {
            sorted.add(element, 1);
            element.resetAndTrim();
        }
    }

    /** Removes the next group and makes it the current one, or returns false if there is none. */
    boolean poll() {
        if (unsorted.removeFirst()) {
            readElement(unsorted.array(), unsorted.elementOffset(), unsorted.elementLength());
            return true;
        }
        element.resetAndTrim();
        if (addedCount <= MAX_UNSORTED_COUNT || !sorted.seekFirst()) {
            addedCount = 0;
            row.clear();
            return false;
        }
        sorted.copyElement(element);
        sorted.add(element, -1);
        readElement(element.array(), 0, element.size());
        return true;
    }

    private void readElement(byte[] array, int offset, int length) {
        hadOutput = array[offset] != 0;
        row.wrapLazily(array, offset + 1, length - 1);
    }

    boolean hadOutput() {
        return hadOutput;
    }

    PackedRow row() {
        return row;
    }
}
