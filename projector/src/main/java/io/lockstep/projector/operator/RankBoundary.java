package io.lockstep.projector.operator;

import static java.util.Objects.requireNonNull;

import io.lockstep.projector.state.SortedMultiset;
import io.lockstep.projector.state.StateEntry;
import io.lockstep.projector.state.StateTable;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;

/** The position of the n-th row of a multiset: an element and how many of its copies rank at most n. */
final class RankBoundary extends StateEntry {
    private byte[] element = {};

    /** Zero while the multiset has fewer than n rows. */
    private long copyCount;

    RankBoundary(StateTable<?> table, byte[] key) {
        super(table, key);
    }

    /** Reports how the first {@code rank} rows changed after one copy of {@code changed} was added or removed. */
    void update(SortedMultiset rows, long rank, byte[] changed, int sign, ObjLongConsumer<byte[]> prefixChanges) {
        long largerSize = Math.max(rows.totalWeight(), rows.totalWeight() - sign);
        if (largerSize <= rank) {
            prefixChanges.accept(changed, sign);
            if (largerSize == rank && sign > 0) {
                moveToLastCopy(requireNonNull(rows.findLast()));
            } else if (largerSize == rank) {
                moveTo(element, 0);
            }
            return;
        }
        int comparison = Arrays.compareUnsigned(changed, element);
        if (sign > 0 && comparison < 0) {
            prefixChanges.accept(changed, 1);
            prefixChanges.accept(element, -1);
            moveBackward(rows);
        } else if (sign < 0 && (comparison < 0 || (comparison == 0 && rows.getWeight(element) < copyCount))) {
            moveForward(rows);
            prefixChanges.accept(changed, -1);
            prefixChanges.accept(element, 1);
        }
    }

    private void moveBackward(SortedMultiset rows) {
        if (copyCount > 1) {
            moveTo(element, copyCount - 1);
        } else {
            moveToLastCopy(requireNonNull(rows.findLower(element)));
        }
    }

    private void moveForward(SortedMultiset rows) {
        if (copyCount < rows.getWeight(element)) {
            moveTo(element, copyCount + 1);
        } else {
            moveTo(requireNonNull(rows.findHigher(element)).element(), 1);
        }
    }

    private void moveToLastCopy(SortedMultiset.Cursor cursor) {
        moveTo(cursor.element(), cursor.weight());
    }

    private void moveTo(byte[] newElement, long newCopyCount) {
        element = newElement;
        copyCount = newCopyCount;
        markDirty();
    }

    @Override
    protected boolean isEmpty() {
        return copyCount == 0;
    }

    @Override
    protected void write(ByteWriter output) {
        output.writeLengthPrefixed(element);
        output.writeVarLong(copyCount);
    }

    @Override
    protected void read(ByteReader input) {
        element = input.readLengthPrefixed();
        copyCount = input.readVarLong();
    }

    @Override
    protected int estimateBytes() {
        return 32 + element.length;
    }
}
