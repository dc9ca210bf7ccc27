package io.lockstep.sql.executor;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.Plan;
import io.lockstep.storage.KeyCodec;
import java.util.ArrayList;
import java.util.List;

/** The layout of the rows of one input of a join: its {@code columnCount} columns, then {@code computedKeys}. */
record JoinInput(int columnCount, List<Expression> computedKeys, int[] keyColumns) {
    static JoinInput of(Plan input, List<Expression> keys) {
        int columnCount = input.types().size();
        List<Expression> computedKeys = new ArrayList<>();
        int[] keyColumns = new int[keys.size()];
        for (int i = 0; i < keyColumns.length; i++) {
            // A repeated column is computed, so that the memory of the row covers that of its key.
            if (keys.get(i) instanceof Expression.Column column && keys.indexOf(column) == i) {
                keyColumns[i] = column.index();
            } else {
                keyColumns[i] = columnCount + computedKeys.size();
                computedKeys.add(keys.get(i));
            }
        }
        return new JoinInput(columnCount, computedKeys, keyColumns);
    }

    int getRowWidth() {
        return columnCount + computedKeys.size();
    }

    boolean hasNullKey(Object[] row) {
        for (int column : keyColumns) {
            if (row[column] == null) {
                return true;
            }
        }
        return false;
    }

    /** Replaces the content of {@code buffer} by the key of {@code row}. */
    void writeKey(Object[] row, ByteWriter buffer) {
        buffer.reset();
        for (int column : keyColumns) {
            KeyCodec.writeValue(buffer, row[column]);
        }
    }

    byte[] encodeKey(Object[] row, ByteWriter buffer) {
        writeKey(row, buffer);
        return Rows.takeBytes(buffer);
    }
}
