package io.lockstep.shard.change;

import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.runtime.work.BackgroundScheduler;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Sorts the positions of changes by key, stably. It sorts longs that hold four bytes of a key and its rank, and repeats
 * that with the next four bytes for each group of equal ones. No key may be a prefix of another in its key space.
 */
final class ChangeSorter {
    /** Marks the sort key of a change after which its key changes again. */
    private static final long SUPERSEDED = 1L << 31;

    private static final int PREFIX_WORD_COUNT = 3;
    private static final int PREFIX_STRIDE = PREFIX_WORD_COUNT + 1;
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private final RowChangeCursor change = new RowChangeCursor();
    private long[] sortKeys = {};

    /** By rank, the first words of each key and its length. Reading them from the pages again would miss the CPU cache. */
    private int[] prefixes = {};

    private long stepCount;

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
            prefixes = new int[PREFIX_STRIDE * count];
        }
        for (int rank = 0; rank < count; rank++) {
            BackgroundScheduler.yieldIfDue(++stepCount);
            ChangePage.readChange(pages, positions[rank], change);
            sortKeys[rank] = toSortKey(StorageKeys.getKeySpace(change), rank);
            for (int wordIndex = 0; wordIndex < PREFIX_WORD_COUNT; wordIndex++) {
                prefixes[PREFIX_STRIDE * rank + wordIndex] = readWord(wordIndex * Integer.BYTES);
            }
            prefixes[PREFIX_STRIDE * rank + PREFIX_WORD_COUNT] = change.keyLength();
        }
        sortGroups(pages, positions, 0, count, 0);
        change.clear();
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
                BackgroundScheduler.yieldIfDue(++stepCount);
                sortKeys[index] = toSortKey(getWord(pages, positions, rank, depth), rank);
                areEqual &= haveEqualWords(sortKeys[from], sortKeys[index]);
                hasMoreBytes |= prefixes[PREFIX_STRIDE * rank + PREFIX_WORD_COUNT] > depth + Integer.BYTES;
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

    private int getWord(ChangePage[] pages, long[] positions, int rank, int depth) {
        if (depth < PREFIX_WORD_COUNT * Integer.BYTES) {
            return prefixes[PREFIX_STRIDE * rank + depth / Integer.BYTES];
        }
        ChangePage.readChange(pages, positions[rank], change);
        return readWord(depth);
    }

    private int readWord(int depth) {
        if (depth + Integer.BYTES <= change.keyLength()) {
            return (int) WORDS.get(change.bytes(), change.keyOffset() + depth);
        }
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
