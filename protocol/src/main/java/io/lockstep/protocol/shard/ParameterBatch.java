package io.lockstep.protocol.shard;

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

    public void add(byte[] shardKey, @Nullable Object[] row) {
        if (!endsWithKey(shardKey)) {
            shardKeys.add(shardKey);
            lastShardKey = shardKey;
        }
        PackedRows.append(rows, row);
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
