package io.lockstep.shard.leader;

import com.google.common.collect.ObjectArrays;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * A Bloom filter over key hashes that grows by adding layers. A key sets four bits of one word, so a test costs one
 * cache miss per layer. One thread adds; another may concurrently test for the keys added before it was handed over.
 */
final class KeyFilter {
    static final int BYTES_PER_KEY = 2;

    private static final int KEYS_PER_WORD = Long.BYTES / BYTES_PER_KEY;
    private static final int MIN_WORD_COUNT = 8192;

    private volatile long[][] layers;
    private long remainingCapacity;
    private long wordCount;

    KeyFilter(int expectedKeyCount) {
        wordCount = Math.max(MIN_WORD_COUNT, Math.ceilDiv(expectedKeyCount, KEYS_PER_WORD));
        layers = new long[1][(int) wordCount];
        remainingCapacity = wordCount * KEYS_PER_WORD;
    }

    void add(int keyHash) {
        if (remainingCapacity == 0) {
            appendLayer(new long[Math.toIntExact(wordCount)]);
            remainingCapacity = wordCount * KEYS_PER_WORD;
            wordCount *= 2;
        }
        remainingCapacity--;
        long[] words = layers[layers.length - 1];
        words[computeWordIndex(keyHash, words)] |= computeMask(keyHash);
    }

    /** Adds the keys of {@code other}, which must not be used again. */
    void addAll(KeyFilter other) {
        long[][] merged = ObjectArrays.concat(other.layers, layers, long[].class);
        layers = merged;
        wordCount += other.wordCount;
    }

    boolean mightContain(int keyHash) {
        long mask = computeMask(keyHash);
        for (long[] words : layers) {
            if ((words[computeWordIndex(keyHash, words)] & mask) == mask) {
                return true;
            }
        }
        return false;
    }

    long sizeBytes() {
        return wordCount * Long.BYTES;
    }

    private void appendLayer(long[] words) {
        long[][] extended = ObjectArrays.concat(layers, words);
        layers = extended;
    }

    private static int computeWordIndex(int keyHash, long[] words) {
        return (int) ((Integer.toUnsignedLong(keyHash) * words.length) >>> Integer.SIZE);
    }

    private static long computeMask(int keyHash) {
        // A shift uses only the low six bits of its distance.
        long bits = HashCommon.murmurHash3((long) keyHash);
        return 1L << bits | 1L << (bits >>> 6) | 1L << (bits >>> 12) | 1L << (bits >>> 18);
    }
}
