package io.lockstep.sql.executor;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.type.Values;
import io.lockstep.storage.KeyCodec;
import java.util.List;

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
        return takeBytes(buffer);
    }

    /** Returns the content of {@code buffer}, and empties it without retaining the space of a wide key. */
    static byte[] takeBytes(ByteWriter buffer) {
        byte[] bytes = buffer.toByteArray();
        buffer.resetAndTrim(SpillRun.BLOCK_BYTES);
        return bytes;
    }

    static void writeSortKey(ByteWriter output, Object[] row, List<SortKey> keys) {
        for (SortKey key : keys) {
            KeyCodec.writeValue(output, row[key.column()], key.descending(), key.nullsFirst());
        }
    }

    /** Two nulls count as equal. */
    static boolean differIn(Object[] left, Object[] right, List<Integer> columns) {
        return columns.stream().anyMatch(column -> Values.compare(left[column], right[column]) != 0);
    }
}
