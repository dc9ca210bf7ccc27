package io.lockstep.shard.change;

import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.runtime.work.BackgroundScheduler;
import java.util.Arrays;

/**
 * Sorts the positions of changes by key, stably. It sorts longs that hold four bytes of a key and its rank, and repeats
 * that with the next four bytes for each group of equal ones. No key may be a prefix of another in its key space.
 */
final class ChangeSorter {
    /** Marks the sort key of a change after which its key changes again. */
    private static final long SUPERSEDED = 1L << 31;

    private final RowChangeCursor change = new RowChangeCursor();
    private long[] sortKeys = {};
    private long readCount;

    void sort(ChangePage[] pages, long[] positions, int count) {
        sortRanks(pages, positions, count);
        for (int index = 0; index < count; index++) {
            sortKeys[index] = positions[(int) (sortKeys[index] & ~SUPERSEDED)];
        }
        System.arraycopy(sortKeys, 0, positions, 0, count);
    }

    /** Returns the last of the positions of each key, in key order. */
    long[] sortNewest(ChangePage[] pages, long[] positions, int count) {
        sortRanks(pages, positions, count);
        int keyCount = 0;
        for (int index = 0; index < count; index++) {
            if ((sortKeys[index] & SUPERSEDED) == 0) {
                sortKeys[keyCount++] = positions[(int) sortKeys[index]];
            }
        }
        return Arrays.copyOf(sortKeys, keyCount);
    }

    private void sortRanks(ChangePage[] pages, long[] positions, int count) {
        if (sortKeys.length < count) {
            sortKeys = new long[count];
        }
        for (int rank = 0; rank < count; rank++) {
            readChange(pages, positions[rank]);
            sortKeys[rank] = toSortKey(StorageKeys.getKeySpace(change), rank);
        }
        sortGroups(pages, positions, 0, count, 0);
        change.clear();
    }

    private void readChange(ChangePage[] pages, long position) {
        BackgroundScheduler.yieldIfDue(++readCount);
        ChangePage.readChange(pages, position, change);
    }

    /** Sorts {@code sortKeys[from, to)}, and then each group of equal words by the key bytes from {@code depth} on. */
    private void sortGroups(ChangePage[] pages, long[] positions, int from, int to, int depth) {
        Arrays.sort(sortKeys, from, to);
        int start = from;
        for (int end = from + 1; end <= to; end++) {
            if (end == to || !haveEqualWords(sortKeys[start], sortKeys[end])) {
                if (end - start > 1) {
                    sortBySuffix(pages, positions, start, end, depth);
                }
                start = end;
            }
        }
    }

    private void sortBySuffix(ChangePage[] pages, long[] positions, int from, int to, int startDepth) {
        boolean hasMoreBytes = true;
        for (int depth = startDepth; hasMoreBytes; depth += Integer.BYTES) {
            boolean areEqual = true;
            hasMoreBytes = false;
            for (int index = from; index < to; index++) {
                int rank = (int) sortKeys[index];
                readChange(pages, positions[rank]);
                sortKeys[index] = toSortKey(readWord(depth), rank);
                areEqual &= haveEqualWords(sortKeys[from], sortKeys[index]);
                hasMoreBytes |= change.keyLength() > depth + Integer.BYTES;
            }
            if (!areEqual) {
                sortGroups(pages, positions, from, to, depth + Integer.BYTES);
                return;
            }
        }
        for (int index = from; index < to - 1; index++) {
            sortKeys[index] |= SUPERSEDED;
        }
    }

    private int readWord(int depth) {
        int word = 0;
        for (int index = depth; index < depth + Integer.BYTES; index++) {
            word = word << Byte.SIZE
                    | (index < change.keyLength() ? change.bytes()[change.keyOffset() + index] & 0xFF : 0);
        }
        return word;
    }

    private static long toSortKey(int unsignedWord, int rank) {
        return (long) (unsignedWord ^ Integer.MIN_VALUE) << Integer.SIZE | rank;
    }

    private static boolean haveEqualWords(long left, long right) {
        return (left ^ right) >>> Integer.SIZE == 0;
    }
}
