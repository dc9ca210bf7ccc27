package io.lockstep.view.read;

import java.util.Arrays;

/** An index key of {@code keyLength} bytes, followed by the spine row. A weight of 0 marks a position without a row. */
record IndexEntry(byte[] bytes, int keyLength, long weight) {
    boolean hasSamePrefix(IndexEntry other, int length) {
        return other.keyLength >= length && Arrays.equals(bytes, 0, length, other.bytes, 0, length);
    }
}
