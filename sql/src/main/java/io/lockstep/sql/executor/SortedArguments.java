package io.lockstep.sql.executor;

import io.lockstep.runtime.codec.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Delivers the arguments of an aggregate with ORDER BY or DISTINCT through an external sort, for all groups at once. */
final class SortedArguments {
    private final AggregateDefinition.Slot slot;
    private final TieBreaking tieBreaking;
    private final ExternalSorter sorter;
    private final ByteWriter keyBuffer = new ByteWriter();
    private byte[] previousKey = {};

    SortedArguments(ExecutionTask task, AggregateDefinition.Slot slot) {
        this.slot = slot;
        this.tieBreaking = task.tieBreaking();
        this.sorter = new ExternalSorter(task, Long.MAX_VALUE);
    }

    void spillIfFull() {
        sorter.spillIfFull();
    }

    void addRow(int groupIndex, Object[] row) {
        keyBuffer.reset();
        keyBuffer.writeInt(groupIndex);
        Rows.writeSortKey(keyBuffer, row, slot.order());
        tieBreaking.writeTieBreaker(keyBuffer, row, slot.firstColumn(), slot.endColumn());
        Object[] entry = Arrays.copyOfRange(row, slot.firstColumn() - 1, slot.endColumn());
        entry[0] = (long) groupIndex;
        sorter.addRow(Rows.takeBytes(keyBuffer), entry);
    }

    /** Returns a group index followed by arguments, or null at the end. May suspend. */
    Object @Nullable [] nextEntry() {
        for (Object[] entry = sorter.nextRow(); entry != null; entry = sorter.nextRow()) {
            byte[] key = Rows.encodeKey(entry, 0, entry.length, keyBuffer);
            if (!slot.call().isDistinct() || !Arrays.equals(key, previousKey)) {
                previousKey = key;
                return entry;
            }
        }
        return null;
    }

    void close() {
        sorter.close();
    }
}
