package io.lockstep.runtime.codec;

import java.util.Arrays;

/** Compares ranges of arrays. Most keys and fields are so short that the JDK's vectorized loop would only be set up. */
public final class ByteRanges {
    private ByteRanges() {}

    public static boolean areEqual(
            byte[] first, int firstOffset, int firstLength, byte[] second, int secondOffset, int secondLength) {
        if (firstLength != secondLength) {
            return false;
        }
        if (firstLength <= Long.BYTES
                && firstOffset <= first.length - Long.BYTES
                && secondOffset <= second.length - Long.BYTES) {
            long difference =
                    (long) ByteWriter.LONGS.get(first, firstOffset) ^ (long) ByteWriter.LONGS.get(second, secondOffset);
            return Long.numberOfLeadingZeros(difference) >= firstLength * Byte.SIZE;
        }
        return Arrays.equals(
                first, firstOffset, firstOffset + firstLength, second, secondOffset, secondOffset + secondLength);
    }
}
