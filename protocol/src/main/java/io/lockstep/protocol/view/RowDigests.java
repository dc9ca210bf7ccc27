package io.lockstep.protocol.view;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.FieldType;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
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
    public static long hashRow(Object[] row, ByteWriter scratch) {
        scratch.reset();
        RowCodec.write(scratch, row);
        return hashCanonicalForm(scratch.array(), 0, scratch.size(), scratch);
    }

    /** Returns {@link #hashRow} of a row in the {@link RowCodec} encoding, without decoding it. */
    public static long hashStoredRow(byte[] bytes, int offset, int length, ByteWriter scratch) {
        scratch.reset();
        return hashCanonicalForm(bytes, offset, offset + length, scratch);
    }

    /** Appends the row to {@code output}, normalizing the types whose equal values can differ in bytes. */
    private static long hashCanonicalForm(byte[] bytes, int start, int end, ByteWriter output) {
        int outputStart = output.size();
        int copiedEnd = start;
        for (int field = start; field < end; field = RowCodec.skipField(bytes, field)) {
            FieldType type = RowCodec.typeAt(bytes, field);
            if (type == FieldType.DECIMAL || type == FieldType.DOUBLE || type == FieldType.ARRAY) {
                output.writeBytes(bytes, copiedEnd, field + 1 - copiedEnd);
                copiedEnd = RowCodec.skipField(bytes, field);
                if (type == FieldType.DECIMAL) {
                    writeWithoutTrailingZeros(bytes, RowCodec.payloadOffset(bytes, field), copiedEnd, output);
                } else {
                    KeyCodec.writeValue(output, RowCodec.readValue(bytes, field));
                }
            }
        }
        if (copiedEnd == start) {
            return KeyCodec.hash(bytes, start, end - start);
        }
        output.writeBytes(bytes, copiedEnd, end - copiedEnd);
        return KeyCodec.hash(output.array(), outputStart, output.size() - outputStart);
    }

    private static void writeWithoutTrailingZeros(byte[] decimalText, int start, int end, ByteWriter output) {
        int significantEnd = start;
        while (significantEnd < end && decimalText[significantEnd] != '.') {
            significantEnd++;
        }
        for (int digit = significantEnd + 1; digit < end; digit++) {
            significantEnd = decimalText[digit] == '0' ? significantEnd : digit + 1;
        }
        output.writeLengthPrefixed(decimalText, start, significantEnd - start);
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
