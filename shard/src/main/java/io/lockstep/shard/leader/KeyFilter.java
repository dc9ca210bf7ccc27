package io.lockstep.shard.leader;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.LongAdder;

/**
 * A Bloom filter over the hashes of row keys, which all leaders of a lane share. A key sets four bits of one word, so a
 * test costs one cache miss. Thread-safe.
 */
final class KeyFilter {
    private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

    /** About a sixth of the absent keys then pass. */
    private static final int MAX_KEYS_PER_WORD = 14;

    /** More words would not help, because different keys share their hash of 32 bits. */
    private static final int MAX_WORD_COUNT = 1 << 25;

    private final long[] words;
    private final LongAdder keyCount = new LongAdder();

    KeyFilter(long maxBytes) {
        words = new long[Math.clamp(maxBytes / Long.BYTES, 1, MAX_WORD_COUNT)];
    }

    void add(int keyHash) {
        if (!mightContain(keyHash)) {
            var _ = (long) WORDS.getAndBitwiseOr(words, computeWordIndex(keyHash), computeMask(keyHash));
            keyCount.increment();
        }
    }

    /** Adds and clears {@code keyHashes}. It first tests them all, because an atomic update waits for its cache miss alone. */
    void drainFrom(IntArrayList keyHashes) {
        int[] hashes = keyHashes.elements();
        int newCount = 0;
        for (int index = 0; index < keyHashes.size(); index++) {
            hashes[newCount] = hashes[index];
            newCount += mightContain(hashes[index]) ? 0 : 1;
        }
        for (int index = 0; index < newCount; index++) {
            add(hashes[index]);
        }
        keyHashes.clear();
    }

    boolean mightContain(int keyHash) {
        long mask = computeMask(keyHash);
        return ((long) WORDS.getAcquire(words, computeWordIndex(keyHash)) & mask) == mask;
    }

    boolean isFull() {
        return keyCount.sum() > (long) MAX_KEYS_PER_WORD * words.length;
    }

    private int computeWordIndex(int keyHash) {
        return (int) ((Integer.toUnsignedLong(keyHash) * words.length) >>> Integer.SIZE);
    }

    private static long computeMask(int keyHash) {
        // A shift uses only the low six bits of its distance.
        long bits = HashCommon.murmurHash3((long) keyHash);
        return 1L << bits | 1L << (bits >>> 6) | 1L << (bits >>> 12) | 1L << (bits >>> 18);
    }
}
