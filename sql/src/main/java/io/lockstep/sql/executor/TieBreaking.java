package io.lockstep.sql.executor;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.RowCodec;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;

/** Which of several equal values with different representations, such as 9.5 and 9.50, a group, an extreme or a sort prefers. */
public enum TieBreaking {
    /** The first in the input. */
    INPUT_ORDER,
    /** As in views: the values are ordered by their {@link RowCodec} bytes, so the result does not depend on the input order. */
    ENCODING_ORDER;

    /** Appends to a sort key what orders rows that are equal in the columns {@code [fromColumn, toColumn)}. */
    void writeTieBreaker(ByteWriter key, Object[] row, int fromColumn, int toColumn) {
        for (int i = fromColumn; this == ENCODING_ORDER && i < toColumn; i++) {
            if (mayHaveVariants(row[i])) {
                RowCodec.writeValue(key, row[i]);
            }
        }
    }

    /** Orders two rows that are equal in their first {@code columnCount} columns. Returns 0 to keep the input order. */
    int compareEqualRows(Object[] left, Object[] right, int columnCount) {
        int order = 0;
        for (int i = 0; this == ENCODING_ORDER && order == 0 && i < columnCount; i++) {
            order = compareEqualValues(left[i], right[i]);
        }
        return order;
    }

    /** Like {@link #compareEqualRows}, for one column. */
    int compareEqualValues(Object left, Object right) {
        return this == ENCODING_ORDER && mayHaveVariants(left) && !left.equals(right)
                ? Arrays.compareUnsigned(RowCodec.encode(new Object[] {left}), RowCodec.encode(new Object[] {right}))
                : 0;
    }

    private static boolean mayHaveVariants(Object value) {
        return value instanceof BigDecimal || value instanceof Double || value instanceof List;
    }
}
