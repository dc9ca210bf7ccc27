package io.lockstep.projector.operator;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.projector.state.SortedMultiset;
import io.lockstep.projector.state.StageState;
import io.lockstep.projector.state.StateLoader;
import io.lockstep.projector.state.StateRecord;
import io.lockstep.projector.state.StateTable;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;

/**
 * For each group, the position of the n-th row of its multiset: an element and how many of its copies rank at most n.
 * A group with fewer rows has no boundary.
 */
final class RankBoundary {
    private final long rank;
    private final StateTable boundaries;
    private final StateRecord record;
    private final ObjIntConsumer<ByteWriter> prefixChanges;
    private final ByteWriter element = new ByteWriter();
    private final ByteWriter value = new ByteWriter();

    /** {@code prefixChanges} receives each element that enters or leaves the first {@code rank} rows, with 1 or -1. */
    RankBoundary(StageState state, long rank, ObjIntConsumer<ByteWriter> prefixChanges) {
        this.rank = rank;
        this.prefixChanges = prefixChanges;
        boundaries = state.createTable();
        record = state.createCursor();
    }

    StateTable table() {
        return boundaries;
    }

    void requestBoundary(ByteWriter groupKey, StateLoader loader) {
        if (rank > 0) {
            loader.addKey(boundaries, groupKey);
        }
    }

    /** Follows the addition or removal of one copy of {@code changed} in {@code rows}, the group {@code groupKey}. */
    void update(ByteWriter groupKey, SortedMultiset rows, ByteWriter changed, int sign) {
        if (rank == 0) {
            return;
        }
        long largerSize = Math.max(rows.getTotalWeight(), rows.getTotalWeight() - sign);
        if (largerSize <= rank) {
            prefixChanges.accept(changed, sign);
        }
        if (largerSize < rank) {
            return;
        }
        boundaries.find(groupKey, record);
        if (largerSize > rank) {
            shiftBoundary(rows, changed, sign);
        } else if (sign > 0) {
            copyFoundElement(rows, rows.seekLast());
            storeBoundary(rows.getWeight());
        } else {
            record.resize(0);
        }
        element.resetAndTrim();
    }

    private void shiftBoundary(SortedMultiset rows, ByteWriter changed, int sign) {
        ByteReader stored = record.readValue();
        int length = stored.readVarInt();
        element.writeBytes(stored.array(), stored.skip(length), length);
        long copyCount = stored.readVarLong();
        int comparison = Arrays.compareUnsigned(changed.array(), 0, changed.size(), element.array(), 0, length);
        if (sign > 0 && comparison < 0) {
            prefixChanges.accept(changed, 1);
            prefixChanges.accept(element, -1);
            if (copyCount == 1) {
                copyFoundElement(rows, rows.seekLower(element.array(), length));
            }
            storeBoundary(copyCount == 1 ? rows.getWeight() : copyCount - 1);
        } else if (sign < 0 && comparison <= 0) {
            long boundaryWeight = rows.findWeight(element.array(), length);
            if (comparison < 0 || boundaryWeight < copyCount) {
                if (copyCount >= boundaryWeight) {
                    copyFoundElement(rows, rows.seekHigher(element.array(), length));
                }
                storeBoundary(copyCount >= boundaryWeight ? 1 : copyCount + 1);
                prefixChanges.accept(changed, -1);
                prefixChanges.accept(element, 1);
            }
        }
    }

    private void copyFoundElement(SortedMultiset rows, boolean isFound) {
        checkState(isFound, "a group of %s rows has no row of rank %s", rows.getTotalWeight(), rank);
        element.reset();
        rows.copyElement(element);
    }

    private void storeBoundary(long copyCount) {
        value.writeLengthPrefixed(element.array(), 0, element.size());
        value.writeVarLong(copyCount);
        record.setValue(value);
        value.resetAndTrim();
    }
}
