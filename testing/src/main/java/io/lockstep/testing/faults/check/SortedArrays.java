package io.lockstep.testing.faults.check;

/** Binary search in arrays with duplicates, for which {@link java.util.Arrays#binarySearch} is unspecified. */
final class SortedArrays {
    private SortedArrays() {}

    static int countAtMost(long[] sortedValues, long limit) {
        int low = 0;
        int high = sortedValues.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (sortedValues[middle] <= limit) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
