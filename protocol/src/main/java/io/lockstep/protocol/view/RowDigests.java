package io.lockstep.protocol.view;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.FieldHashes;
import io.lockstep.storage.RowCodec;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Additive digests of a multiset of view rows. A row's bucket follows from its hash, so buckets stay small even when
 * one index key has millions of rows, and the digests of partitions add up to those of the view.
 */
public record RowDigests(long[] hashSums, long[] rowCounts) {
    public static final int BYTES_PER_BUCKET = 2 * Long.BYTES;

    public static RowDigests createEmpty(int bucketCount) {
        return new RowDigests(new long[bucketCount], new long[bucketCount]);
    }

    /** Hashes all output columns. Equal values, such as 1.0 and 1.00, hash equally. */
    public static long hashRow(Object[] row) {
        long sum = 0;
        for (int position = 0; position < row.length; position++) {
            sum += FieldHashes.hashValue(position, row[position]);
        }
        return finishRowHash(sum);
    }

    /** Returns {@link #hashRow} of a row in the {@link RowCodec} encoding, without decoding it. */
    public static long hashStoredRow(byte[] bytes, int offset, int length) {
        long sum = 0;
        int position = 0;
        for (int field = offset; field < offset + length; field = RowCodec.skipField(bytes, field)) {
            sum += FieldHashes.hashField(position++, bytes, field);
        }
        return finishRowHash(sum);
    }

    /** Mixes the sum of a row's {@link FieldHashes}. Otherwise two rows could swap a value without changing a digest. */
    public static long finishRowHash(long fieldHashSum) {
        return HashCommon.murmurHash3(fieldHashSum);
    }

    public static int getBucket(long rowHash, int bucketCount) {
        return Math.floorMod(rowHash, bucketCount);
    }

    public void addRowHash(long rowHash) {
        addToBucket(getBucket(rowHash, hashSums.length), rowHash, 1);
    }

    public void addToBucket(int bucket, long hashSum, long rowCount) {
        hashSums[bucket] += hashSum;
        rowCounts[bucket] += rowCount;
    }

    /** Encodes the buckets that have rows. */
    public byte[] encode() {
        ByteWriter output = new ByteWriter();
        for (int bucket = 0; bucket < hashSums.length; bucket++) {
            if (rowCounts[bucket] != 0) {
                output.writeVarInt(bucket);
                output.writeLong(hashSums[bucket]);
                output.writeVarLong(rowCounts[bucket]);
            }
        }
        return output.toByteArray();
    }

    public void addEncoded(byte[] encoded) {
        for (ByteReader input = new ByteReader(encoded); input.hasRemaining(); ) {
            addToBucket(input.readVarInt(), input.readLong(), input.readVarLong());
        }
    }

    public RowDigests copyBuckets(int firstBucket, int bucketCount) {
        return new RowDigests(
                Arrays.copyOfRange(hashSums, firstBucket, firstBucket + bucketCount),
                Arrays.copyOfRange(rowCounts, firstBucket, firstBucket + bucketCount));
    }

    public List<Integer> findDifferingBuckets(RowDigests other) {
        return IntStream.range(0, hashSums.length)
                .filter(bucket ->
                        hashSums[bucket] != other.hashSums[bucket] || rowCounts[bucket] != other.rowCounts[bucket])
                .boxed()
                .toList();
    }
}
