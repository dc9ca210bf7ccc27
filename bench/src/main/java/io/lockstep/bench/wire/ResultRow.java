package io.lockstep.bench.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/** The current DataRow message, in text format. It is valid only during {@link ResponseListener#onRow}. */
public final class ResultRow {
    private static final int MAX_COLUMN_COUNT = 32;

    private final int[] offsets = new int[MAX_COLUMN_COUNT];
    private final int[] lengths = new int[MAX_COLUMN_COUNT];
    private final byte[] bytes;

    public ResultRow(byte[] bytes) {
        this.bytes = bytes;
    }

    /** Points at the row at the position of {@code message}, which wraps this row's array. */
    public ResultRow wrap(ByteBuffer message) {
        int columnCount = message.getShort();
        int offset = message.position();
        for (int column = 0; column < columnCount; column++) {
            lengths[column] = message.getInt(offset);
            offsets[column] = offset + Integer.BYTES;
            offset = offsets[column] + Math.max(0, lengths[column]);
        }
        return this;
    }

    /** Parses a non-negative integer. NULL gives zero. */
    public long getLong(int column) {
        long value = 0;
        for (int i = offsets[column], end = i + lengths[column]; i < end; i++) {
            value = value * 10 + (bytes[i] - '0');
        }
        return value;
    }

    public String getString(int column) {
        return new String(bytes, offsets[column], lengths[column], UTF_8);
    }
}
