package io.lockstep.storage;

import java.util.Arrays;

/** A reusable reference to a range of a byte array. */
public final class ByteSlice {
    private static final byte[] NO_BYTES = {};

    private byte[] array = NO_BYTES;
    private int offset;
    private int length;

    public ByteSlice wrap(byte[] bytes) {
        return wrap(bytes, 0, bytes.length);
    }

    public ByteSlice wrap(byte[] bytes, int start, int byteCount) {
        array = bytes;
        offset = start;
        length = byteCount;
        return this;
    }

    /** Drops the reference to the array, which may be large. */
    public void clear() {
        wrap(NO_BYTES);
    }

    public byte[] array() {
        return array;
    }

    public int offset() {
        return offset;
    }

    public int length() {
        return length;
    }

    public boolean hasContent(byte[] bytes, int start, int byteCount) {
        return Arrays.equals(array, offset, offset + length, bytes, start, start + byteCount);
    }

    public byte[] toByteArray() {
        return Arrays.copyOfRange(array, offset, offset + length);
    }
}
