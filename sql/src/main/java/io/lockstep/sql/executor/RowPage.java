package io.lockstep.sql.executor;

import io.lockstep.sql.type.ValueCosts;
import io.lockstep.sql.type.Values;
import io.lockstep.storage.PackedRows;
import java.util.List;

/** Consecutive rows of a {@link RowSource}. Any page may be empty. */
public record RowPage(List<Object[]> rows, boolean isLast) {
    /** Returns a row, after charging the work meter if it has to be decoded. */
    public Object[] decodeRow(int index) {
        if (rows instanceof PackedRows.LazyList<?> packed) {
            ValueCosts.chargeEncodedRow(packed.getEncodedLength(index));
            packed.chargeDecimalParsing(index);
        }
        return rows.get(index);
    }

    public long estimateBytes() {
        if (rows instanceof PackedRows.LazyList<?> packed) {
            return packed.getPackedLength();
        }
        long byteCount = 0;
        for (Object[] row : rows) {
            byteCount += Values.estimateRowBytes(row);
        }
        return byteCount;
    }
}
