package io.lockstep.protocol.shard;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.PackedRows;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Collects the parameter rows of one shard for one transaction. */
public final class ParameterBatch {

    private final ByteWriter rows = new ByteWriter(1024);
    private final Set<byte[]> shardKeys = new TreeSet<>(Arrays::compareUnsigned);
    private byte[] lastShardKey = {};
    private int rowCount;

    public void add(byte[] shardKey, @Nullable Object[] row) {
        if (!endsWithKey(shardKey)) {
            shardKeys.add(shardKey);
            lastShardKey = shardKey;
        }
        PackedRows.append(rows, row);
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
        copy.shardKeys.addAll(shardKeys);
        copy.rowCount = copiedRowCount;
        return copy;
    }

    public boolean endsWithKey(byte[] shardKey) {
        return Arrays.equals(shardKey, lastShardKey);
    }

    public int sizeBytes() {
        return rows.size();
    }

    public byte[] toPackedRows() {
        return rows.toByteArray();
    }

    public List<byte[]> listShardKeys() {
        return List.copyOf(shardKeys);
    }
}
