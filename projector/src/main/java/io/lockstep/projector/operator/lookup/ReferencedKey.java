package io.lockstep.projector.operator.lookup;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.projector.operator.EncodedChange;
import io.lockstep.projector.state.StageState;
import io.lockstep.projector.state.StateRecord;
import io.lockstep.projector.state.StateTable;
import io.lockstep.runtime.codec.ByteRanges;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A cursor at the state of one lookup key: its row in each lookup, and how many spine rows of each view partition reference
 * it.
 *
 * <pre>
 * for each lookup: is present, [length-prefixed row]; partition count; (partition, positive count)* by ascending partition
 * </pre>
 */
final class ReferencedKey {
    private final StateTable keys;
    private final StateRecord record;
    private final int lookupCount;
    private final ByteWriter buffer = new ByteWriter();

    ReferencedKey(StageState state, int lookupCount) {
        this.lookupCount = lookupCount;
        keys = state.createTable();
        record = state.createCursor();
    }

    StateTable table() {
        return keys;
    }

    void moveTo(ByteWriter key) {
        buffer.reset();
        buffer.appendBytes(key.array(), 0, key.size());
        keys.shortenKey(buffer, 0);
        keys.find(buffer, record);
    }

    /** Returns whether {@code lookup} has a row, and makes it the value of {@code output} unless that is null. */
    boolean findRow(int lookup, @Nullable EncodedChange output) {
        if (record.isEmpty()) {
            return false;
        }
        ByteReader value = skipRows(lookup);
        boolean isPresent = value.readBoolean();
        if (isPresent && output != null) {
            int length = value.readVarInt();
            output.setValue(value.array(), value.position(), length);
        }
        return isPresent;
    }

    /** Replaces or deletes the row of {@code lookup}. Returns whether that changed it. */
    boolean setRow(int lookup, EncodedChange change) {
        boolean isDeletion = change.weight() < 0;
        if (record.isEmpty() && isDeletion) {
            return false;
        }
        initializeIfEmpty();
        ByteReader value = skipRows(lookup);
        int start = value.position();
        boolean isPresent = value.readBoolean();
        int rowOffset = value.skip(isPresent ? value.readVarInt() : 0);
        if (isDeletion
                ? !isPresent
                : isPresent
                        && ByteRanges.areEqual(
                                value.array(),
                                rowOffset,
                                value.position() - rowOffset,
                                change.valueArray(),
                                change.valueOffset(),
                                change.valueLength())) {
            return false;
        }
        buffer.reset();
        buffer.writeBoolean(!isDeletion);
        if (isDeletion) {
            replaceRange(start, value.position(), 0);
            deleteIfUnused();
        } else {
            buffer.writeVarInt(change.valueLength());
            int offset = replaceRange(start, value.position(), change.valueLength());
            System.arraycopy(change.valueArray(), change.valueOffset(), record.bytes(), offset, change.valueLength());
        }
        return true;
    }

    void collectPartitions(IntArrayList partitions) {
        partitions.clear();
        if (!record.isEmpty()) {
            ByteReader value = skipRows(lookupCount);
            for (int remaining = value.readVarInt(); remaining > 0; remaining--) {
                partitions.add(value.readVarInt());
                value.readVarLong();
            }
        }
    }

    /** Returns 1 if {@code partition} gained its first reference, -1 if it lost its last, and otherwise 0. */
    int addReferences(int partition, long weight) {
        initializeIfEmpty();
        ByteReader value = skipRows(lookupCount);
        int countIndex = value.position() - record.valueOffset();
        int partitionCount = value.readVarInt();
        int start = value.position();
        long oldCount = 0;
        while (value.hasRemaining()) {
            int listedPartition = value.readVarInt();
            long listedCount = value.readVarLong();
            if (listedPartition >= partition) {
                oldCount = listedPartition == partition ? listedCount : 0;
                break;
            }
            start = value.position();
        }
        checkState(weight != 0 && oldCount + weight >= 0, "cannot add weight %s to %s references", weight, oldCount);
        buffer.reset();
        if (oldCount + weight > 0) {
            buffer.writeVarInt(partition);
            buffer.writeVarLong(oldCount + weight);
        }
        replaceRange(start, oldCount == 0 ? start : value.position(), 0);
        int transition = oldCount == 0 ? 1 : oldCount + weight == 0 ? -1 : 0;
        if (transition != 0) {
            buffer.reset();
            buffer.writeVarInt(partitionCount + transition);
            int countOffset = record.valueOffset() + countIndex;
            replaceRange(countOffset, countOffset + ByteWriter.countVarLongBytes(partitionCount), 0);
            deleteIfUnused();
        }
        return transition;
    }

    private ByteReader skipRows(int rowCount) {
        ByteReader value = record.readValue();
        for (int i = 0; i < rowCount; i++) {
            value.skip(value.readBoolean() ? value.readVarInt() : 0);
        }
        return value;
    }

    /** Replaces a range of the page by {@link #buffer} and {@code trailingBytes} more, and returns the offset of those. */
    private int replaceRange(int startOffset, int endOffset, int trailingBytes) {
        int offset = record.resizeRange(
                startOffset - record.valueOffset(), endOffset - startOffset, buffer.size() + trailingBytes);
        System.arraycopy(buffer.array(), 0, record.bytes(), offset, buffer.size());
        return offset + buffer.size();
    }

    private void initializeIfEmpty() {
        if (record.isEmpty()) {
            record.resize(lookupCount + 1);
            Arrays.fill(record.bytes(), record.valueOffset(), record.valueOffset() + lookupCount + 1, (byte) 0);
        }
    }

    private void deleteIfUnused() {
        if (record.valueLength() == lookupCount + 1) {
            record.resize(0);
        }
    }
}
