package io.lockstep.storage.compression;

/** Numbers distinct longs in the order of their first occurrence. */
final class ValueNumbering {
    private static final long GOLDEN_RATIO = 0x9E37_79B9_7F4A_7C15L;

    /** The number of a value plus one, or 0. */
    private final int[] slots;

    private final long[] distinctValues;
    private int distinctCount;

    ValueNumbering(int maxDistinctCount) {
        slots = new int[4 * Integer.highestOneBit(maxDistinctCount | 1)];
        distinctValues = new long[maxDistinctCount];
    }

    /** Returns the number of {@code value}, which is the previous {@link #getDistinctCount} if it is new. */
    int findOrAdd(long value) {
        int mask = slots.length - 1;
        int slot = (int) ((value * GOLDEN_RATIO) >>> 40) & mask;
        while (slots[slot] != 0 && distinctValues[slots[slot] - 1] != value) {
            slot = (slot + 1) & mask;
        }
        if (slots[slot] == 0) {
            distinctValues[distinctCount++] = value;
            slots[slot] = distinctCount;
        }
        return slots[slot] - 1;
    }

    int getDistinctCount() {
        return distinctCount;
    }

    long[] getDistinctValues() {
        return distinctValues;
    }
}
