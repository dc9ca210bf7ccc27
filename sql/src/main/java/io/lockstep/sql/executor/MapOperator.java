package io.lockstep.sql.executor;

import org.jspecify.annotations.Nullable;

/** Transforms or drops each row. The mapper is applied to the same row again after it suspends. */
final class MapOperator implements Operator {
    private final Operator input;
    private final RowMapper mapper;
    private Object @Nullable [] pendingRow;

    /** Returns the output for an input row, or null to drop it. */
    @FunctionalInterface
    interface RowMapper {
        Object @Nullable [] mapRow(Object[] row);
    }

    MapOperator(Operator input, RowMapper mapper) {
        this.input = input;
        this.mapper = mapper;
    }

    @Override
    public Object @Nullable [] nextRow() {
        Object[] output = null;
        while (output == null) {
            if (pendingRow == null) {
                pendingRow = input.nextRow();
            }
            if (pendingRow == null) {
                return null;
            }
            output = mapper.mapRow(pendingRow);
            pendingRow = null;
        }
        return output;
    }

    @Override
    public void close() {
        input.close();
    }
}
