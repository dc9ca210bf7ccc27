package io.lockstep.protocol.view;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.KeyCodec;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Additive digests of a multiset of view rows. A row's bucket follows from its hash, so buckets stay small even when
 * one index key has millions of rows, and the digests of partitions add up to those of the view.
 */
public record RowDigests(long[] hashSums, long[] rowCounts) {
    public static RowDigests createEmpty(int bucketCount) {
        return new RowDigests(new long[bucketCount], new long[bucketCount]);
    }

    /** Hashes all output columns by their key encoding, so that equal values such as 1.0 and 1.00 hash equally. */
    public static long hashRow(Object[] row, ByteWriter scratch) {
        scratch.reset();
        for (Object value : row) {
            KeyCodec.writeValue(scratch, value);
        }
        return KeyCodec.hash(scratch.array(), 0, scratch.size());
    }

    public static int getBucket(long rowHash, int bucketCount) {
        return Math.floorMod(rowHash, bucketCount);
    }

    public void addRowHash(long rowHash) {
        int bucket = getBucket(rowHash, hashSums.length);
        hashSums[bucket] += rowHash;
        rowCounts[bucket]++;
    }

    public void addAll(RowDigests other) {
        for (int bucket = 0; bucket < hashSums.length; bucket++) {
            hashSums[bucket] += other.hashSums[bucket];
            rowCounts[bucket] += other.rowCounts[bucket];
        }
    }

    public List<Integer> findDifferingBuckets(RowDigests other) {
        return IntStream.range(0, hashSums.length)
                .filter(bucket ->
                        hashSums[bucket] != other.hashSums[bucket] || rowCounts[bucket] != other.rowCounts[bucket])
                .boxed()
                .toList();
    }
}
