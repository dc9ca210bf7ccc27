package io.lockstep.protocol.view;

import com.google.common.hash.Hashing;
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

    /** Hashes the {@code RowCodec} encoding of all output columns of a row. */
    public static long hashRow(byte[] bytes, int offset, int length) {
        return Hashing.farmHashFingerprint64().hashBytes(bytes, offset, length).asLong();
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
