package io.lockstep.projector.operator.lookup;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.projector.state.StateEntry;
import io.lockstep.projector.state.StateTable;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The state of one lookup key: its row in each lookup, and how many spine rows of each view partition reference it. */
final class ReferencedKey extends StateEntry {
    private static final char[] NO_PARTITIONS = {};
    private static final long[] NO_COUNTS = {};
    private static final int ARRAY_OVERHEAD_BYTES = 24;

    private final byte[] @Nullable [] values;

    /** Ascending, and parallel to {@link #referenceCounts}, whose elements are positive. */
    private char[] partitions = NO_PARTITIONS;

    private long[] referenceCounts = NO_COUNTS;
    private int partitionCount;
    private int valueBytes;

    ReferencedKey(StateTable<?> table, byte[] key, int lookupCount) {
        super(table, key);
        values = new byte[lookupCount][];
    }

    int partitionCount() {
        return partitionCount;
    }

    int getPartition(int index) {
        return partitions[index];
    }

    byte @Nullable [] getValue(int lookup) {
        return values[lookup];
    }

    void setValue(int lookup, byte @Nullable [] value) {
        valueBytes += estimateValueBytes(value) - estimateValueBytes(values[lookup]);
        values[lookup] = value;
    }

    /** Returns 1 if {@code partition} gained its first reference, -1 if it lost its last, and otherwise 0. */
    int addReferences(int partition, long weight) {
        int index = Arrays.binarySearch(partitions, 0, partitionCount, (char) partition);
        long oldCount = index < 0 ? 0 : referenceCounts[index];
        checkState(weight != 0 && oldCount + weight >= 0, "cannot add weight %s to %s references", weight, oldCount);
        if (index < 0) {
            insertPartition(-index - 1, partition, weight);
            return 1;
        }
        referenceCounts[index] += weight;
        if (referenceCounts[index] > 0) {
            return 0;
        }
        moveTail(index + 1, index);
        return -1;
    }

    @Override
    protected boolean isEmpty() {
        return partitionCount == 0 && valueBytes == 0;
    }

    @Override
    protected void write(ByteWriter output) {
        for (byte[] value : values) {
            output.writeBoolean(value != null);
            if (value != null) {
                output.writeLengthPrefixed(value);
            }
        }
        output.writeVarInt(partitionCount);
        for (int i = 0; i < partitionCount; i++) {
            output.writeVarInt(partitions[i]);
            output.writeVarLong(referenceCounts[i]);
        }
    }

    @Override
    protected void read(ByteReader input) {
        for (int lookup = 0; lookup < values.length; lookup++) {
            setValue(lookup, input.readBoolean() ? input.readLengthPrefixed() : null);
        }
        partitionCount = input.readVarInt();
        setCapacity(partitionCount);
        for (int i = 0; i < partitionCount; i++) {
            partitions[i] = (char) input.readVarInt();
            referenceCounts[i] = input.readVarLong();
        }
    }

    @Override
    protected int estimateBytes() {
        return 4 * ARRAY_OVERHEAD_BYTES + valueBytes + partitions.length * (Character.BYTES + Long.BYTES);
    }

    private void insertPartition(int index, int partition, long referenceCount) {
        if (partitionCount == partitions.length) {
            setCapacity(partitionCount + partitionCount / 2 + 1);
        }
        moveTail(index, index + 1);
        partitions[index] = (char) partition;
        referenceCounts[index] = referenceCount;
    }

    private void moveTail(int fromIndex, int toIndex) {
        System.arraycopy(partitions, fromIndex, partitions, toIndex, partitionCount - fromIndex);
        System.arraycopy(referenceCounts, fromIndex, referenceCounts, toIndex, partitionCount - fromIndex);
        partitionCount += toIndex - fromIndex;
    }

    private void setCapacity(int capacity) {
        partitions = Arrays.copyOf(partitions, capacity);
        referenceCounts = Arrays.copyOf(referenceCounts, capacity);
    }

    private static int estimateValueBytes(byte @Nullable [] value) {
        return value == null ? 0 : ARRAY_OVERHEAD_BYTES + value.length;
    }
}
