package io.lockstep.projector.operator;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.PackedRow;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** Encodes some columns of a row so that byte order is the row order, and equal values give equal bytes. */
public final class KeyEncoder {
    private final SortKey[] keys;

    KeyEncoder(List<SortKey> keys) {
        this.keys = keys.toArray(SortKey[]::new);
    }

    /** Returns an encoder of {@code columns}, ascending with nulls last. */
    public static KeyEncoder ofColumns(int... columns) {
        return new KeyEncoder(
                Arrays.stream(columns).mapToObj(SortKey::ascending).toList());
    }

    public static KeyEncoder ofLeadingColumns(int columnCount) {
        return ofColumns(IntStream.range(0, columnCount).toArray());
    }

    public void writeKey(ByteWriter output, PackedRow row) {
        for (SortKey key : keys) {
            KeyCodec.writeField(
                    output, row.array(), row.getFieldOffset(key.column()), key.descending(), key.nullsFirst());
        }
    }

    public boolean hasNull(PackedRow row) {
        for (SortKey key : keys) {
            if (row.isNull(key.column())) {
                return true;
            }
        }
        return false;
    }

    /** Returns a function for one thread, which gives the partition of a row's key. */
    public ToIntFunction<PackedRow> createPartitioner(int partitionCount) {
        ByteWriter key = new ByteWriter();
        return row -> {
            writeKey(key, row);
            long hash = KeyCodec.hash(key.array(), 0, key.size());
            key.resetAndTrim();
            return KeyCodec.partitionOfHash(hash, partitionCount);
        };
    }

    long estimateBytes(PackedRow row) {
        long byteCount = 0;
        for (SortKey key : keys) {
            byteCount += row.getFieldLength(key.column());
        }
        return byteCount;
    }
}
