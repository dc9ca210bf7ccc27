package io.lockstep.protocol.shard;

import com.google.common.collect.ImmutableSortedSet;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.PackedRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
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

    /** The offset in {@link #rows} of each run. */
    private final IntList runOffsets = new IntArrayList();

    private int lastKeyOffset;

    /** Adds the packed row in a range of {@code row}. */
    public void add(byte[] shardKey, byte[] row, int offset, int length) {
        selectRun(shardKey);
        rows.writeLengthPrefixed(row, offset, length);
    }

    /** Adds the length-prefixed rows in a range of {@code packedRows}. */
    public void addPackedRows(byte[] shardKey, byte[] packedRows, int offset, int length) {
        selectRun(shardKey);
        rows.writeBytes(packedRows, offset, length);
    }

    public int rowCount() {
        int rowCount = 0;
        for (ByteReader input = new ByteReader(rows.array(), 0, rows.size()); input.hasRemaining(); rowCount++) {
            input.skip(input.readVarInt());
        }
        return rowCount;
    }

    /** Returns the rows of the lower and of the upper half of the shard keys. With one key, it halves the rows. */
    public List<ParameterBatch> splitInHalves() {
        List<byte[]> keys = listShardKeys();
        return keys.size() == 1 ? splitRows(keys.getFirst()) : splitAtKey(keys.get(keys.size() / 2));
    }

    private List<ParameterBatch> splitAtKey(byte[] middleKey) {
        ParameterBatch lower = new ParameterBatch();
        ParameterBatch upper = new ParameterBatch();
        ByteReader keys = new ByteReader(shardKeys.array());
        for (int run = 0; run < runOffsets.size(); run++) {
            byte[] key = keys.readLengthPrefixed();
            int offset = runOffsets.getInt(run);
            int endOffset = run + 1 < runOffsets.size() ? runOffsets.getInt(run + 1) : rows.size();
            ParameterBatch half = Arrays.compareUnsigned(key, middleKey) < 0 ? lower : upper;
            half.addPackedRows(key, rows.array(), offset, endOffset - offset);
        }
        return List.of(lower, upper);
    }

    private List<ParameterBatch> splitRows(byte[] shardKey) {
        ByteReader input = new ByteReader(rows.array(), 0, rows.size());
        for (int remaining = rowCount() / 2; remaining > 0; remaining--) {
            input.skip(input.readVarInt());
        }
        ParameterBatch first = new ParameterBatch();
        ParameterBatch second = new ParameterBatch();
        first.addPackedRows(shardKey, rows.array(), 0, input.position());
        second.addPackedRows(shardKey, rows.array(), input.position(), input.remaining());
        return List.of(first, second);
    }

    private void selectRun(byte[] shardKey) {
        if (!endsWithKey(shardKey)) {
            shardKeys.writeLengthPrefixed(shardKey);
            lastKeyOffset = shardKeys.size() - shardKey.length;
            runOffsets.add(rows.size());
        }
    }

    private boolean endsWithKey(byte[] shardKey) {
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
