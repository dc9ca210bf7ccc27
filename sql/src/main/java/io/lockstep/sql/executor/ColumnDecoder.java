package io.lockstep.sql.executor;

import io.lockstep.storage.RowCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes some columns of stored table rows, and leaves the others null. */
public final class ColumnDecoder {
    private final boolean[] isDecoded;
    private final @Nullable Object[] missingValues;

    /** {@code missingValues} has the width of the decoded rows, and supplies the columns that a stored row lacks. */
    public ColumnDecoder(List<Integer> columns, @Nullable Object[] missingValues) {
        this.isDecoded = new boolean[missingValues.length];
        this.missingValues = missingValues;
        columns.forEach(column -> isDecoded[column] = true);
    }

    public Object[] decodeRow(byte[] bytes, int offset, int length) {
        Object[] row = new Object[missingValues.length];
        for (int column = RowCodec.decodeInto(bytes, offset, length, isDecoded, row); column < row.length; column++) {
            row[column] = missingValues[column];
        }
        return row;
    }
}
