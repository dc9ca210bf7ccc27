package io.lockstep.view.table;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.NativeMemory;
import java.util.Arrays;

/**
 * A reusable reference to a key of a {@link SortedTable}, with two non-negative words whose order is the order of the keys: the first
 * {@link #WORD_BYTES} bytes, then the length up to one more than that. Only longer keys can differ and have equal words.
 */
final class SearchKey {

    static final int WORD_BYTES = 15;

    private static final int LENGTH_MASK = 0x1F;
    private static final byte[] EMPTY = {};

    byte[] bytes = EMPTY;
    int from;
    int to;
    long highWord;
    long lowWord;

    /** The first 16 bytes, as {@link Keys#getPrefix} returns them. */
    private long firstPrefix;

    private long secondPrefix;

    /** Appends the first {@link #WORD_BYTES} bytes of the key that has the given words. */
    static void restoreBytes(long highWord, long lowWord, ByteWriter key) {
        int start = key.size();
        key.writeLong((highWord << 1) | (lowWord >>> 62));
        key.writeLong(lowWord << 2);
        key.setSize(start + Math.min((int) lowWord & LENGTH_MASK, WORD_BYTES));
    }

    SearchKey set(byte[] key) {
        return set(key, 0, key.length);
    }

    SearchKey set(byte[] key, int start, int end) {
        bytes = key;
        from = start;
        to = end;
        firstPrefix = Keys.getPrefix(key, start, end);
        secondPrefix = end - start > Long.BYTES ? Keys.getPrefix(key, start + Long.BYTES, end) : 0;
        highWord = firstPrefix >>> 1;
        lowWord = ((firstPrefix & 1) << 62) | ((secondPrefix & ~0xFFL) >>> 2) | Math.min(end - start, WORD_BYTES + 1);
        return this;
    }

    void clear() {
        set(EMPTY);
    }

    boolean hasSuffix() {
        return to - from > WORD_BYTES;
    }

    int compareToRange(byte[] other, int start, int end) {
        long prefix = Keys.getPrefix(other, start, end);
        return firstPrefix != prefix
                ? Long.compareUnsigned(firstPrefix, prefix)
                : compareAfterFirstPrefix(other, start, end);
    }

    /** Compares the key after {@code skippedBytes} with one in an {@link Arena}, which has eight readable bytes after each block. */
    int compareToMemory(int skippedBytes, long address, int length) {
        int start = from + skippedBytes;
        for (int offset = 0; offset < Math.min(length, to - start); offset += Long.BYTES) {
            long word = Keys.getPrefix(bytes, start + offset, to);
            long otherWord =
                    Keys.truncatePrefix(Long.reverseBytes(NativeMemory.getLong(address + offset)), length - offset);
            if (word != otherWord) {
                return Long.compareUnsigned(word, otherWord);
            }
        }
        return to - start - length;
    }

    private int compareAfterFirstPrefix(byte[] other, int start, int end) {
        long prefix = end - start > Long.BYTES ? Keys.getPrefix(other, start + Long.BYTES, end) : 0;
        return secondPrefix != prefix
                ? Long.compareUnsigned(secondPrefix, prefix)
                : Arrays.compareUnsigned(bytes, from, to, other, start, end);
    }
}
