package io.lockstep.runtime.codec;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Writes nested, length-prefixed values in one pass. It reserves one byte for each prefix, and {@link #finishValue}
 * inserts the longer ones. So each byte moves at most once, however deep it is nested.
 */
final class ValueWriter {
    private static final int MAX_ONE_BYTE_PREFIX = 0x7F;
    private static final int RETAINED_PREFIX_CAPACITY = 256;

    private final ByteWriter bytes;

    /** The offset (high half) and the value (low half) of each prefix that did not fit in its byte. */
    private final LongArrayList longPrefixes = new LongArrayList();

    /** The number of bytes that {@link #finishValue} will insert. */
    private int pendingByteCount;

    ValueWriter(ByteWriter bytes) {
        this.bytes = bytes;
    }

    ByteWriter bytes() {
        return bytes;
    }

    /** Starts an outermost value. The previous one may have failed halfway. */
    void startValue() {
        longPrefixes.clear();
        pendingByteCount = 0;
    }

    void writeNumber(long value) {
        bytes.writeSignedVarLong(value);
    }

    /** Writes the byte that stands for null, and also for the number 0. */
    void writeNull() {
        bytes.writeByte(0);
    }

    /** Reserves a prefix, and returns the argument of {@link #endContent}. */
    long beginContent() {
        bytes.writeByte(0);
        return pack(bytes.size() - 1, pendingByteCount);
    }

    void endContent(long mark) {
        int offset = unpackOffset(mark);
        int prefix = bytes.size() - offset + pendingByteCount - (int) mark;
        if (prefix <= MAX_ONE_BYTE_PREFIX) {
            bytes.array()[offset] = (byte) prefix;
        } else {
            longPrefixes.add(pack(offset, prefix));
            pendingByteCount += ByteWriter.countVarLongBytes(prefix) - 1;
        }
    }

    /** Completes an outermost value. */
    void finishValue() {
        if (pendingByteCount > 0) {
            insertLongPrefixes();
        }
    }

    private void insertLongPrefixes() {
        Arrays.sort(longPrefixes.elements(), 0, longPrefixes.size());
        byte[] array = bytes.reserve(pendingByteCount);
        int unmovedEnd = bytes.size();
        int finalSize = unmovedEnd + pendingByteCount;
        while (!longPrefixes.isEmpty()) {
            long packed = longPrefixes.popLong();
            int offset = unpackOffset(packed);
            int prefix = (int) packed;
            System.arraycopy(array, offset + 1, array, offset + 1 + pendingByteCount, unmovedEnd - offset - 1);
            pendingByteCount -= ByteWriter.countVarLongBytes(prefix) - 1;
            bytes.setSize(offset + pendingByteCount);
            bytes.writeVarInt(prefix);
            unmovedEnd = offset;
        }
        bytes.setSize(finalSize);
        longPrefixes.trim(RETAINED_PREFIX_CAPACITY);
    }

    private static long pack(int offset, int value) {
        return (long) offset << Integer.SIZE | value;
    }

    private static int unpackOffset(long packed) {
        return (int) (packed >>> Integer.SIZE);
    }
}
