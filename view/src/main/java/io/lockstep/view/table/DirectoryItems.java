package io.lockstep.view.table;

import io.lockstep.runtime.codec.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** A reusable list of the items of {@link DirectoryNode}s: a lower bound in the form of {@link SearchKey}, and a block id or a child. */
final class DirectoryItems {

    private static final int WORDS_PER_ITEM = 3;

    private final LongArrayList words = new LongArrayList();
    private final IntArrayList suffixEnds = new IntArrayList();
    private final ByteWriter suffixes = new ByteWriter(0);

    int size() {
        return suffixEnds.size();
    }

    void clear() {
        words.clear();
        suffixEnds.clear();
        suffixes.resetAndTrim();
    }

    void add(SearchKey lowerBound, long value) {
        if (lowerBound.hasSuffix()) {
            int start = lowerBound.from + SearchKey.WORD_BYTES;
            suffixes.writeBytes(lowerBound.bytes, start, lowerBound.to - start);
        }
        addWords(lowerBound.highWord, lowerBound.lowWord, value);
    }

    /** Adds the lower bound of an item of {@code source}. */
    void add(DirectoryItems source, int index, long value) {
        int start = source.getSuffixStart(index);
        suffixes.writeBytes(source.suffixes.array(), start, source.getSuffixStart(index + 1) - start);
        addWords(source.getHighWord(index), source.getLowWord(index), value);
    }

    /** Adds the lower bound of an item of {@code node}. */
    void addFromNode(long node, int index, long value) {
        DirectoryNode.copySuffix(node, index, suffixes);
        addWords(DirectoryNode.getHighWord(node, index), DirectoryNode.getLowWord(node, index), value);
    }

    long getHighWord(int index) {
        return words.getLong(WORDS_PER_ITEM * index);
    }

    long getLowWord(int index) {
        return words.getLong(WORDS_PER_ITEM * index + 1);
    }

    long getValue(int index) {
        return words.getLong(WORDS_PER_ITEM * index + 2);
    }

    /** Returns an offset in {@link #getSuffixBytes}, where the suffixes follow each other. The index may equal the size. */
    int getSuffixStart(int index) {
        return index == 0 ? 0 : suffixEnds.getInt(index - 1);
    }

    byte[] getSuffixBytes() {
        return suffixes.array();
    }

    private void addWords(long highWord, long lowWord, long value) {
        words.add(highWord);
        words.add(lowWord);
        words.add(value);
        suffixEnds.add(suffixes.size());
    }
}
