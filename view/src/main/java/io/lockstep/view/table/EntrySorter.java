package io.lockstep.view.table;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;

/** Sorts the offsets of entries by their entry keys. */
final class EntrySorter implements IntComparator {

    private final EntryCursor left = new EntryCursor();
    private final EntryCursor right = new EntryCursor();
    private int[] auxiliary = {};

    /** Takes linear time if the offsets are nearly sorted. */
    void sortOffsets(byte[] bytes, IntArrayList offsets) {
        left.open(bytes, 0, bytes.length);
        right.open(bytes, 0, bytes.length);
        auxiliary = IntArrays.grow(auxiliary, offsets.size(), 0);
        offsets.getElements(0, auxiliary, 0, offsets.size());
        IntArrays.mergeSort(offsets.elements(), 0, offsets.size(), this, auxiliary);
        left.close();
        right.close();
    }

    @Override
    public int compare(int leftOffset, int rightOffset) {
        left.moveTo(leftOffset);
        right.moveTo(rightOffset);
        return left.compareEntryKey(right);
    }
}
