package io.lockstep.projector.operator;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.type.Values;
import io.lockstep.storage.KeyCodec;
import java.util.List;

/** Encodes the sort columns of a row so that byte order is the row order. */
final class SortKeyEncoder {
    private final SortKey[] keys;
    private final ByteWriter buffer = new ByteWriter();

    SortKeyEncoder(List<SortKey> keys) {
        this.keys = keys.toArray(SortKey[]::new);
    }

    byte[] encode(Object[] row) {

        write(buffer, row);
        return buffer.takeBytes();
    }

    long estimateBytes(Object[] row) {
        long byteCount = 0;
        for (SortKey key : keys) {
            byteCount += Values.estimateValueBytes(row[key.column()]);
        }
        return byteCount;
    }

    void write(ByteWriter output, Object[] row) {
        for (SortKey key : keys) {
            KeyCodec.writeValue(output, row[key.column()], key.descending(), key.nullsFirst());
        }
    }
}
