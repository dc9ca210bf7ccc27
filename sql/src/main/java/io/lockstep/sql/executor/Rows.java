package io.lockstep.sql.executor;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.storage.KeyCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Small operations on rows. */
final class Rows {
    static final Object[] EMPTY = {};

    private Rows() {}

    /** Returns the key bytes of the columns in {@code [fromColumn, toColumn)}. */
    static byte[] encodeKey(Object[] row, int fromColumn, int toColumn, ByteWriter buffer) {
        buffer.reset();
        for (int i = fromColumn; i < toColumn; i++) {
            KeyCodec.writeValue(buffer, row[i]);
        }
        return buffer.toByteArray();
    }

    static void writeSortKey(ByteWriter output, Object[] row, List<SortKey> keys) {
        for (SortKey key : keys) {
            KeyCodec.writeValue(output, row[key.column()], key.descending(), key.nullsFirst());
        }
    }

    static long estimateRowBytes(Object[] row) {
        long byteCount = 16;
        for (Object value : row) {
            byteCount += estimateValueBytes(value);
        }
        return byteCount;
    }

    /** Estimates the heap size of {@code value} and a reference to it. */
    static long estimateValueBytes(@Nullable Object value) {
        if (value == null || value instanceof Long) {
            return 24;
        }
        if (value instanceof String text) {
            return 48L + text.length();
        }
        if (value instanceof byte[] bytes) {
            return 24L + bytes.length;
        }
        return value instanceof List<?> elements ? estimateRowBytes(elements.toArray()) : 48;
    }
}
