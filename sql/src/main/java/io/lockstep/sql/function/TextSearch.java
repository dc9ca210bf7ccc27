package io.lockstep.sql.function;

import io.lockstep.runtime.work.WorkMeter;

/** Finds a substring in linear time, where {@link String#indexOf(String)} may take the product of both lengths. */
public final class TextSearch {
    /** Up to this length, the JDK's vectorized search is faster even in its worst case. */
    private static final int MAX_SHORT_LENGTH = 16;

    private TextSearch() {}

    /** Returns the first index of {@code part} in {@code text} at or after {@code fromIndex}, or -1. */
    public static int findIndex(String text, String part, int fromIndex) {
        if (part.length() <= MAX_SHORT_LENGTH || part.length() > text.length() - fromIndex) {
            return text.indexOf(part, fromIndex);
        }
        // Knuth-Morris-Pratt: borders[i] is the longest proper prefix of part[0..i] that is also its suffix.
        WorkMeter.chargeTemporaryMemory((long) Integer.BYTES * part.length());
        int[] borders = new int[part.length()];
        for (int index = 1; index < part.length(); index++) {
            borders[index] = extendMatch(part, borders, borders[index - 1], part.charAt(index));
        }
        int matchedLength = 0;
        for (int index = fromIndex; index < text.length(); index++) {
            matchedLength = extendMatch(part, borders, matchedLength, text.charAt(index));
            if (matchedLength == part.length()) {
                return index + 1 - matchedLength;
            }
        }
        return -1;
    }

    private static int extendMatch(String part, int[] borders, int matchedLength, char next) {
        int length = matchedLength;
        while (length > 0 && part.charAt(length) != next) {
            length = borders[length - 1];
        }
        return part.charAt(length) == next ? length + 1 : 0;
    }
}
