package io.lockstep.projector.state;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.Arrays;

/**
 * A cursor at a B+tree node of a {@link SortedMultiset}. A leaf maps elements to weights. An inner node maps the lower
 * bound of each child to its id; the first bound is never compared. An empty value is a leaf without entries.
 *
 * <pre>
 * in memory  total weight (8), last node id (8), entry count (2), is leaf (1), (end offset (4), value (8))*, elements
 * stored     is leaf, total weight, last node id, entry count, (length, value)*, all as varints; elements
 * </pre>
 *
 * The total weight and the last node id are used in the root only.
 */
final class MultisetNode {
    static final ValueFormat FORMAT = new Format();

    private static final int MAX_ENTRY_COUNT = 96;
    private static final int MIN_SPLIT_ENTRY_COUNT = 4;
    private static final int MAX_ELEMENT_BYTES = 4 << 10;
    private static final int HINTED_PROBE_COUNT = 3;
    private static final int LAST_NODE_ID_OFFSET = 8;
    private static final int COUNT_OFFSET = 16;
    private static final int IS_LEAF_OFFSET = 18;
    private static final int HEADER_BYTES = 19;
    private static final int ENTRY_BYTES = Integer.BYTES + Long.BYTES;

    /** The node that the cursor is at, if its record is valid. */
    long nodeId;

    private final StateRecord record;
    private final LongElements longElements;

    /** The last entry that was at most the previous searched element. */
    private int floorHint;

    MultisetNode(StageState state) {
        record = state.createCursor();
        longElements = state.longElements();
    }

    StateRecord record() {
        return record;
    }

    byte[] bytes() {
        return record.bytes();
    }

    int size() {
        return record.isEmpty() ? 0 : ByteArrays.getChar(bytes(), record.valueOffset() + COUNT_OFFSET);
    }

    boolean isLeaf() {
        return record.isEmpty() || bytes()[record.valueOffset() + IS_LEAF_OFFSET] != 0;
    }

    long getTotalWeight() {
        return record.isEmpty() ? 0 : ByteArrays.getLong(bytes(), record.valueOffset());
    }

    void setTotalWeight(long weight) {
        record.markDirty();
        ByteArrays.setLong(bytes(), record.valueOffset(), weight);
    }

    /** Applies to the root. It is exact for a leaf, and for elements that all have the weight 1. */
    long estimateElementCount() {
        if (isLeaf()) {
            return size();
        }
        long nodeCount = ByteArrays.getLong(bytes(), record.valueOffset() + LAST_NODE_ID_OFFSET);
        return Math.min(getTotalWeight(), nodeCount * MAX_ENTRY_COUNT);
    }

    long allocateNodeId() {
        record.markDirty();
        long nodeId = ByteArrays.getLong(bytes(), record.valueOffset() + LAST_NODE_ID_OFFSET) + 1;
        ByteArrays.setLong(bytes(), record.valueOffset() + LAST_NODE_ID_OFFSET, nodeId);
        return nodeId;
    }

    long getValue(int index) {
        return ByteArrays.getLong(bytes(), getEntryOffset(index) + Integer.BYTES);
    }

    void setValue(int index, long value) {
        record.markDirty();
        ByteArrays.setLong(bytes(), getEntryOffset(index) + Integer.BYTES, value);
    }

    /** Returns the offset in {@link #bytes} of an element, or of its reference to one of the {@link LongElements}. */
    int getElementOffset(int index) {
        return getEntryOffset(size()) + sumElementLengths(index);
    }

    int getElementLength(int index) {
        return sumElementLengths(index + 1) - sumElementLengths(index);
    }

    /** Searches the entries from {@code fromIndex} on, with the result of {@link Arrays#binarySearch}. */
    int search(int fromIndex, byte[] element, int elementLength) {
        int low = fromIndex;
        int high = size() - 1;
        int elementsOffset = getEntryOffset(high + 1);
        for (int probe = 0; low <= high; probe++) {
            int middle = probe < HINTED_PROBE_COUNT && floorHint + probe >= low && floorHint + probe <= high
                    ? floorHint + probe
                    : (low + high) >>> 1;
            int start = elementsOffset + sumElementLengths(middle);
            int end = elementsOffset + sumElementLengths(middle + 1);
            int comparison = end - start == LongElements.REFERENCE_BYTES
                    ? longElements.compare(bytes(), start, element, elementLength)
                    : Arrays.compareUnsigned(bytes(), start, end, element, 0, elementLength);
            if (comparison == 0) {
                floorHint = middle;
                return middle;
            } else if (comparison < 0) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        floorHint = high;
        return -low - 1;
    }

    int findChildIndex(byte[] element, int elementLength) {
        int index = search(1, element, elementLength);
        return index >= 0 ? index : -index - 2;
    }

    void insert(int index, byte[] source, int sourceOffset, int length, long value) {
        int size = size();
        int oldLength = Math.max(record.valueLength(), HEADER_BYTES);
        boolean isNew = record.isEmpty();
        record.resize(oldLength + ENTRY_BYTES + length);
        if (isNew) {
            writeHeader(bytes(), record.valueOffset(), 0, 0, true);
        }
        byte[] bytes = bytes();
        int entryOffset = getEntryOffset(index);
        int precedingLength = sumElementLengths(index);
        int start = getEntryOffset(size) + precedingLength;
        System.arraycopy(bytes, start, bytes, start + ENTRY_BYTES + length, record.valueOffset() + oldLength - start);
        System.arraycopy(bytes, entryOffset, bytes, entryOffset + ENTRY_BYTES, start - entryOffset);
        System.arraycopy(source, sourceOffset, bytes, start + ENTRY_BYTES, length);
        ByteArrays.setInt(bytes, entryOffset, precedingLength);
        ByteArrays.setLong(bytes, entryOffset + Integer.BYTES, value);
        setSize(size + 1, index, length);
    }

    void remove(int index) {
        int size = size();
        int start = getElementOffset(index);
        int length = getElementLength(index);
        longElements.release(bytes(), start, length);
        record.markDirty();
        byte[] bytes = bytes();
        int entryOffset = getEntryOffset(index);
        int tailLength = record.valueOffset() + record.valueLength() - start - length;
        System.arraycopy(bytes, entryOffset + ENTRY_BYTES, bytes, entryOffset, start - entryOffset - ENTRY_BYTES);
        System.arraycopy(bytes, start + length, bytes, start - ENTRY_BYTES, tailLength);
        setSize(size - 1, index, -length);
        record.resize(size == 1 ? 0 : record.valueLength() - ENTRY_BYTES - length);
    }

    boolean needsSplit() {
        int size = size();
        return size > MAX_ENTRY_COUNT || (size >= MIN_SPLIT_ENTRY_COUNT && sumElementLengths(size) > MAX_ELEMENT_BYTES);
    }

    /** Moves the entries from {@code fromIndex} on to the empty node {@code target}. */
    void moveTail(int fromIndex, MultisetNode target) {
        int movedCount = size() - fromIndex;
        int keptLength = sumElementLengths(fromIndex);
        int movedLength = sumElementLengths(size()) - keptLength;
        target.record.resize(HEADER_BYTES + movedCount * ENTRY_BYTES + movedLength);
        writeHeader(target.bytes(), target.record.valueOffset(), 0, 0, isLeaf());
        System.arraycopy(
                bytes(), getEntryOffset(fromIndex), target.bytes(), target.getEntryOffset(0), movedCount * ENTRY_BYTES);
        System.arraycopy(
                bytes(), getElementOffset(fromIndex), target.bytes(), target.getEntryOffset(movedCount), movedLength);
        target.setSize(movedCount, 0, -keptLength);
        record.markDirty();
        System.arraycopy(bytes(), getElementOffset(0), bytes(), getEntryOffset(fromIndex), keptLength);
        setSize(fromIndex, fromIndex, 0);
        record.resize(HEADER_BYTES + fromIndex * ENTRY_BYTES + keptLength);
        record.trimCapacity();
    }

    void markInner() {
        record.markDirty();
        bytes()[record.valueOffset() + IS_LEAF_OFFSET] = 0;
    }

    private int getEntryOffset(int index) {
        return record.valueOffset() + HEADER_BYTES + index * ENTRY_BYTES;
    }

    private int sumElementLengths(int entryCount) {
        return entryCount == 0 ? 0 : ByteArrays.getInt(bytes(), getEntryOffset(entryCount - 1));
    }

    /** Sets the entry count, and adds {@code shift} to the end offsets from {@code fromIndex} on. */
    private void setSize(int size, int fromIndex, int shift) {
        byte[] bytes = bytes();
        ByteArrays.setChar(bytes, record.valueOffset() + COUNT_OFFSET, size);
        for (int offset = getEntryOffset(fromIndex), end = getEntryOffset(size); offset < end; offset += ENTRY_BYTES) {
            ByteArrays.setInt(bytes, offset, ByteArrays.getInt(bytes, offset) + shift);
        }
    }

    private static void writeHeader(byte[] bytes, int offset, long totalWeight, long lastNodeId, boolean isLeaf) {
        ByteArrays.setLong(bytes, offset, totalWeight);
        ByteArrays.setLong(bytes, offset + LAST_NODE_ID_OFFSET, lastNodeId);
        bytes[offset + IS_LEAF_OFFSET] = (byte) (isLeaf ? 1 : 0);
    }

    private static final class Format implements ValueFormat {
        @Override
        public void decode(ByteReader stored, ByteWriter output) {
            boolean isLeaf = stored.readBoolean();
            long totalWeight = stored.readVarLong();
            long lastNodeId = stored.readVarLong();
            int size = stored.readVarInt();
            int elementsOffset = HEADER_BYTES + size * ENTRY_BYTES;
            byte[] bytes = output.reserve(elementsOffset);
            writeHeader(bytes, 0, totalWeight, lastNodeId, isLeaf);
            ByteArrays.setChar(bytes, COUNT_OFFSET, size);
            int endOffset = 0;
            for (int offset = HEADER_BYTES; offset < elementsOffset; offset += ENTRY_BYTES) {
                endOffset += stored.readVarInt();
                ByteArrays.setInt(bytes, offset, endOffset);
                ByteArrays.setLong(bytes, offset + Integer.BYTES, stored.readVarLong());
            }
            output.setSize(elementsOffset);
            output.writeBytes(stored.array(), stored.skip(endOffset), endOffset);
        }

        @Override
        public void encode(byte[] page, int valueOffset, int valueLength, ByteWriter output) {
            int size = ByteArrays.getChar(page, valueOffset + COUNT_OFFSET);
            output.writeByte(page[valueOffset + IS_LEAF_OFFSET]);
            output.writeVarLong(ByteArrays.getLong(page, valueOffset));
            output.writeVarLong(ByteArrays.getLong(page, valueOffset + LAST_NODE_ID_OFFSET));
            output.writeVarInt(size);
            int elementsOffset = valueOffset + HEADER_BYTES + size * ENTRY_BYTES;
            int endOffset = 0;
            for (int offset = valueOffset + HEADER_BYTES; offset < elementsOffset; offset += ENTRY_BYTES) {
                output.writeVarInt(ByteArrays.getInt(page, offset) - endOffset);
                output.writeVarLong(ByteArrays.getLong(page, offset + Integer.BYTES));
                endOffset = ByteArrays.getInt(page, offset);
            }
            output.writeBytes(page, elementsOffset, endOffset);
        }
    }
}
