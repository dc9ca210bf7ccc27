package io.lockstep.projector.state;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;

/**
 * A reusable cursor at the value of one key of a {@link StateTable}. It is valid until the end of the slice, or until
 * another cursor resizes the same value. An absent key has an empty value.
 */
public final class StateRecord {
    private static final byte[] NO_PAGE = {};

    /** A smaller record is not worth moving when its value shrinks. */
    private static final int MIN_SHRUNK_CAPACITY = 256;

    private static final int MAX_SPARE_BYTES = 4 << 10;

    private final StageState state;
    private long address;
    private byte[] page = NO_PAGE;
    private int offset;
    private int valueOffset;

    StateRecord(StageState state) {
        this.state = state;
    }

    /** Returns the array that holds the value. {@link #markDirty} or {@link #resize} must precede a modification. */
    public byte[] bytes() {
        return page;
    }

    public int valueOffset() {
        return valueOffset;
    }

    public int valueLength() {
        return RecordHeader.getValueLength(page, offset);
    }

    public boolean isEmpty() {
        return valueLength() == 0;
    }

    public ByteReader readValue() {
        return new ByteReader(page, valueOffset, valueLength());
    }

    public void markDirty() {
        state.markDirty(address, page, offset);
    }

    public void setValue(ByteWriter value) {
        setValue(value.array(), 0, value.size());
    }

    public void setValue(byte[] source, int sourceOffset, int length) {
        resize(length);
        System.arraycopy(source, sourceOffset, page, valueOffset, length);
    }

    /** Changes the length of the value and keeps its beginning. The value may move. */
    public void resize(int length) {
        markDirty();
        int capacity = offset + RecordHeader.getSize(page, offset) - valueOffset;
        if (length > capacity || (capacity > MIN_SHRUNK_CAPACITY && length < capacity / 4)) {
            RecordHeader.setValueLength(page, offset, Math.min(length, valueLength()));
            moveTo(state.moveRecord(address, length + Math.min(valueLength() / 2, MAX_SPARE_BYTES)));
        }
        RecordHeader.setValueLength(page, offset, length);
    }

    /**
     * Gives the {@code oldLength} bytes at {@code index} of the value the length {@code newLength}, and returns their
     * offset in {@link #bytes}. The caller fills them.
     */
    public int resizeRange(int index, int oldLength, int newLength) {
        int tailLength = valueLength() - index - oldLength;
        resize(index + Math.max(oldLength, newLength) + tailLength);
        if (newLength != oldLength) {
            System.arraycopy(page, valueOffset + index + oldLength, page, valueOffset + index + newLength, tailLength);
            resize(index + newLength + tailLength);
        }
        return valueOffset + index;
    }

    /** Frees the capacity that the value does not use. */
    void trimCapacity() {
        moveTo(state.moveRecord(address, valueLength()));
    }

    void moveTo(long newAddress) {
        address = newAddress;
        page = state.arena().getBytes(newAddress);
        offset = RecordArena.getOffset(newAddress);
        valueOffset = RecordHeader.getValueOffset(page, offset);
    }

    boolean isValid() {
        return page.length > 0;
    }

    /** Makes a use after the slice fail, and stops retaining a page that may have been evicted. */
    void invalidate() {
        page = NO_PAGE;
    }
}
