package io.lockstep.view.table;

import io.lockstep.runtime.codec.ByteWriter;
import java.util.Arrays;

/**
 * A key of a {@link SortedTable}, with two non-negative words whose order is the order of the keys: the first
 * {@link #WORD_BYTES} bytes, then the length up to one more than that. Only longer keys can differ and have equal words.
 */
record SearchKey(byte[] bytes, long highWord, long lowWord) implements Comparable<SearchKey> {
    static final int WORD_BYTES = 15;

    private static final int LENGTH_MASK = 0x1F;

    static SearchKey of(byte[] bytes) {
        long first = Keys.getPrefix(bytes, 0, bytes.length);
        long second = bytes.length > Long.BYTES ? Keys.getPrefix(bytes, Long.BYTES, bytes.length) : 0;
        return new SearchKey(
                bytes,
                first >>> 1,
                ((first & 1) << 62) | ((second & ~0xFFL) >>> 2) | Math.min(bytes.length, WORD_BYTES + 1));
    }

    /** Returns the key that has the given words and, after {@link #WORD_BYTES} bytes, {@code suffix}. */
    static byte[] restoreBytes(long highWord, long lowWord, byte[] suffix) {
        var key = new ByteWriter(2 * Long.BYTES + suffix.length);
        key.writeLong((highWord << 1) | (lowWord >>> 62));
        key.writeLong(lowWord << 2);
        key.setSize(Math.min((int) lowWord & LENGTH_MASK, WORD_BYTES));
        key.writeBytes(suffix);
        return key.toByteArray();
    }

    boolean hasSuffix() {
        return bytes.length > WORD_BYTES;
    }

    @Override
    public int compareTo(SearchKey other) {
        if (highWord != other.highWord) {
            return Long.compare(highWord, other.highWord);
        }
        return lowWord != other.lowWord
                ? Long.compare(lowWord, other.lowWord)
                : Arrays.compareUnsigned(bytes, other.bytes);
    }
}
