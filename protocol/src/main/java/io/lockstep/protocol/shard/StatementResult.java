package io.lockstep.protocol.shard;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.PackedRows;
import io.lockstep.storage.RowCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The number of rows that a statement returned or affected, and its result or RETURNING rows in packed form. */
public record StatementResult(long rowCount, byte[] packedRows) {
    private static final byte[] NO_ROWS = {};
    private static final StatementResult NO_ROW_AFFECTED = new StatementResult(0, NO_ROWS);
    private static final StatementResult ONE_ROW_AFFECTED = new StatementResult(1, NO_ROWS);

    /** Returns the result of a statement that returns no rows. */
    public static StatementResult ofRowCount(long rowCount) {
        return rowCount == 1
                ? ONE_ROW_AFFECTED
                : rowCount == 0 ? NO_ROW_AFFECTED : new StatementResult(rowCount, NO_ROWS);
    }

    public static StatementResult ofRows(List<@Nullable Object[]> rows) {
        ByteWriter output = new ByteWriter();
        rows.forEach(row -> PackedRows.append(output, row));
        return new StatementResult(rows.size(), output.toByteArray());
    }

    public static long sumPackedBytes(List<StatementResult> results) {
        long byteCount = 0;
        for (int index = 0; index < results.size(); index++) {
            byteCount += results.get(index).packedRows.length;
        }
        return byteCount;
    }

    public List<@Nullable Object[]> decodeRowsLazily() {
        return PackedRows.decodeLazily(packedRows, RowCodec::decode);
    }

    public List<@Nullable Object[]> decodeRows() {
        return PackedRows.decode(packedRows);
    }
}
