package io.lockstep.projector.state;

import com.google.common.primitives.Bytes;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.Arrays;

/**
 * A B+tree node of a {@link SortedMultiset}. A leaf maps elements to weights. An inner node maps the lower bound of each
 * child to its id; the first bound is never compared. Elements share one array, which the collector need not trace.
 */
final class MultisetNode extends StateEntry {
    private static final int MAX_ENTRY_COUNT = 96;
    private static final int MIN_SPLIT_ENTRY_COUNT = 4;
    private static final int MAX_ELEMENT_BYTES = 4 << 10;
    private static final byte[] NO_BYTES = {};
    private static final int[] NO_OFFSETS = {};
    private static final long[] NO_VALUES = {};

    long[] values = NO_VALUES;
    int size;
    boolean isLeaf = true;

    /** Used in the root only. */
    long totalWeight;

    /** Used in the root only. */
    long lastNodeId;

    private byte[] elements = NO_BYTES;
    private int[] endOffsets = NO_OFFSETS;

    MultisetNode(StateTable<?> table, byte[] key) {
        super(table, key);
    }

    byte[] copyElement(int index) {
        return isReference(index) ? getLongElements().readElement(elements, getStartOffset(index)) : copyStored(index);
    }

    /** Returns the entry at {@code index} for {@link #insert} into another node. */
    byte[] shareStored(int index) {
        byte[] stored = copyStored(index);
        getLongElements().retain(stored);
        return stored;
    }

    /** Returns whether the entry at {@code index} refers to one of the {@link LongElements}. */
    boolean isReference(int index) {
        return endOffsets[index] - getStartOffset(index) == LongElements.REFERENCE_BYTES;
    }

    LongElements getLongElements() {
        return table.state().longElements();
    }

    private byte[] copyStored(int index) {
        return Arrays.copyOfRange(elements, getStartOffset(index), endOffsets[index]);
    }

    /** Searches the entries from {@code fromIndex} on, with the result of {@link Arrays#binarySearch}. */
    int search(int fromIndex, byte[] element) {
        int low = fromIndex;
        int high = size - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            int comparison = isReference(middle)
                    ? getLongElements().compare(elements, getStartOffset(middle), element)
                    : Arrays.compareUnsigned(
                            elements, getStartOffset(middle), endOffsets[middle], element, 0, element.length);
            if (comparison == 0) {
                return middle;
            } else if (comparison < 0) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return -low - 1;
    }

    int findChildIndex(byte[] element) {
        int index = search(1, element);
        return index >= 0 ? index : -index - 2;
    }

    void insert(int index, byte[] element, long value) {
        int start = getStartOffset(index);
        int usedBytes = getStartOffset(size);
        if (size == values.length) {
            values = Arrays.copyOf(values, size + size / 4 + 1);
            endOffsets = Arrays.copyOf(endOffsets, values.length);
        }
        elements = Bytes.ensureCapacity(elements, usedBytes + element.length, usedBytes / 4);
        System.arraycopy(elements, start, elements, start + element.length, usedBytes - start);
        System.arraycopy(element, 0, elements, start, element.length);
        System.arraycopy(values, index, values, index + 1, size - index);
        for (int i = size; i > index; i--) {
            endOffsets[i] = endOffsets[i - 1] + element.length;
        }
        endOffsets[index] = start + element.length;
        values[index] = value;
        size++;
    }

    void remove(int index) {
        int start = getStartOffset(index);
        int end = endOffsets[index];
        if (isReference(index)) {
            getLongElements().release(elements, start);
        }
        System.arraycopy(elements, end, elements, start, getStartOffset(size) - end);
        size--;
        System.arraycopy(values, index + 1, values, index, size - index);
        for (int i = index; i < size; i++) {
            endOffsets[i] = endOffsets[i + 1] - (end - start);
        }
    }

    boolean needsSplit() {
        return size > MAX_ENTRY_COUNT || (size >= MIN_SPLIT_ENTRY_COUNT && getStartOffset(size) > MAX_ELEMENT_BYTES);
    }

    /** Moves the entries from {@code fromIndex} on to the empty node {@code target}. */
    void moveTail(int fromIndex, MultisetNode target) {
        int start = getStartOffset(fromIndex);
        target.isLeaf = isLeaf;
        target.size = size - fromIndex;
        target.elements = Arrays.copyOfRange(elements, start, getStartOffset(size));
        target.values = Arrays.copyOfRange(values, fromIndex, size);
        target.endOffsets = new int[target.size];
        Arrays.setAll(target.endOffsets, i -> endOffsets[fromIndex + i] - start);
        size = fromIndex;
        elements = Arrays.copyOf(elements, start);
        values = Arrays.copyOf(values, size);
        endOffsets = Arrays.copyOf(endOffsets, size);
        markDirty();
        target.markDirty();
    }

    @Override
    protected boolean isEmpty() {
        return size == 0;
    }

    @Override
    protected void write(ByteWriter output) {
        output.writeBoolean(isLeaf);
        output.writeVarLong(totalWeight);
        output.writeVarLong(lastNodeId);
        output.writeVarInt(size);
        for (int i = 0; i < size; i++) {
            output.writeVarInt(endOffsets[i] - getStartOffset(i));
            output.writeVarLong(values[i]);
        }
        output.writeBytes(elements, 0, getStartOffset(size));
    }

    @Override
    protected void read(ByteReader input) {
        isLeaf = input.readBoolean();
        totalWeight = input.readVarLong();
        lastNodeId = input.readVarLong();
        size = input.readVarInt();
        endOffsets = new int[size];
        values = new long[size];
        for (int i = 0; i < size; i++) {
            endOffsets[i] = getStartOffset(i) + input.readVarInt();
            values[i] = input.readVarLong();
        }
        elements = input.readBytes(getStartOffset(size));
    }

    @Override
    protected int estimateBytes() {
        return 96 + values.length * (Long.BYTES + Integer.BYTES) + elements.length;
    }

    byte[] elements() {
        return elements;
    }

    int getStartOffset(int index) {
        return index == 0 ? 0 : endOffsets[index - 1];
    }
}
