package io.lockstep.protocol.shard;

import com.google.common.collect.ImmutableSortedSet;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.PackedRows;
import java.util.Arrays;
import java.util.List;

/** Collects the parameter rows of one shard for one transaction. */
public final class ParameterBatch {

    private final ByteWriter rows = new ByteWriter(1024);
    /**
     * The length-prefixed key of each run of rows, so a key may recur. Separate arrays would be scattered among those of
     * the other shards, and each would cost a cache miss when the batch is sent.
     */
    private final ByteWriter shardKeys = new ByteWriter();

    private int lastKeyOffset;

    private int rowCount;

    /** Adds the packed row in a range of {@code row}. */
    public void add(byte[] shardKey, byte[] row, int offset, int length) {
        if (!endsWithKey(shardKey)) {
            shardKeys.writeLengthPrefixed(shardKey);
            lastKeyOffset = shardKeys.size() - shardKey.length;
        }
        rows.writeLengthPrefixed(row, offset, length);
        rowCount++;
    }

    public int rowCount() {
        return rowCount;
    }

    /** Returns the first and the second half of the rows. Each locks all shard keys of this batch. */
    public List<ParameterBatch> splitInHalves() {
        ByteReader input = new ByteReader(rows.array());
        int middleOffset = 0;
        for (int i = 0; i < rowCount / 2; i++) {
            int length = input.readVarInt();
            middleOffset = input.skip(length) + length;
        }
        return List.of(
                copyRows(0, middleOffset, rowCount / 2), copyRows(middleOffset, rows.size(), rowCount - rowCount / 2));
    }

    private ParameterBatch copyRows(int startOffset, int endOffset, int copiedRowCount) {
        ParameterBatch copy = new ParameterBatch();
        copy.rows.writeBytes(rows.array(), startOffset, endOffset - startOffset);
        copy.shardKeys.writeBytes(shardKeys.array(), 0, shardKeys.size());
        copy.lastKeyOffset = lastKeyOffset;
        copy.rowCount = copiedRowCount;
        return copy;
    }

    public boolean endsWithKey(byte[] shardKey) {
        return Arrays.equals(shardKey, 0, shardKey.length, shardKeys.array(), lastKeyOffset, shardKeys.size());
    }

    public int sizeBytes() {
        return rows.size();
    }

    public byte[] toPackedRows() {
        return rows.toByteArray();
    }

    /** Returns the distinct keys in ascending order. */
    public List<byte[]> listShardKeys() {
        byte[][] keys = PackedRows.splitLazily(shardKeys.toByteArray()).toArray(byte[][]::new);
        return ImmutableSortedSet.<byte[]>copyOf(Arrays::compareUnsigned, presortKeys(keys))
                .asList();
    }

    /** Orders {@code keys} by the four bytes after their common prefix, which leaves a full sort few comparisons. */
    private static List<byte[]> presortKeys(byte[][] keys) {
        int prefixLength = keys.length == 0 ? 0 : keys[0].length;
        for (byte[] key : keys) {
            int mismatch = Arrays.mismatch(keys[0], key);
            prefixLength = mismatch < 0 ? prefixLength : Math.min(prefixLength, mismatch);
        }
        long[] wordsAndIndexes = new long[keys.length];
        for (int index = 0; index < keys.length; index++) {
            long word = 0;
            for (int offset = prefixLength; offset < prefixLength + Integer.BYTES; offset++) {
                word = word << Byte.SIZE | (offset < keys[index].length ? keys[index][offset] & 0xFF : 0);
            }
            wordsAndIndexes[index] = word << (Integer.SIZE - 1) | index;
        }
        Arrays.sort(wordsAndIndexes);
        byte[][] sorted = new byte[keys.length][];
        Arrays.setAll(sorted, rank -> keys[(int) (wordsAndIndexes[rank] & Integer.MAX_VALUE)]);
        return Arrays.asList(sorted);
    }
}
