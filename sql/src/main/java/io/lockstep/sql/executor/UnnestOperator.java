package io.lockstep.sql.executor;

import com.google.common.primitives.Ints;
import io.lockstep.sql.type.ValueCosts;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replaces the array in the last column of each row by each element and its position. */
final class UnnestOperator implements Operator {
    private final ExecutionTask task;
    private final Operator input;
    private Object[] inputRow = Rows.EMPTY;
    private List<?> elements = List.of();
    private int elementIndex;

    /** The size of the input columns. Measuring an array among them for each element would take quadratic time. */
    private int repeatedBytes;
    /** An input row whose charge may be interrupted. */
    private Object @Nullable [] pendingRow;

    UnnestOperator(ExecutionTask task, Operator input) {
        this.task = task;
        this.input = input;
    }

    @Override
    public Object @Nullable [] nextRow() {
        task.chargeWork();
        while (elementIndex == elements.size()) {
            Object[] row = pendingRow != null ? pendingRow : input.nextRow();
            if (row == null) {
                return null;
            }
            pendingRow = row;
            repeatedBytes = Ints.saturatedCast(ValueCosts.chargeRow(Arrays.copyOf(row, row.length - 1)));
            pendingRow = null;
            inputRow = row;
            elements = row[row.length - 1] instanceof List<?> array ? array : List.of();
            elementIndex = 0;
        }
        Object[] output = Arrays.copyOf(inputRow, inputRow.length + 1);
        output[inputRow.length - 1] = elements.get(elementIndex);
        ValueCosts.chargeEncodedRow(repeatedBytes);
        ValueCosts.chargeRow(new Object[] {output[inputRow.length - 1]});
        output[inputRow.length] = (long) ++elementIndex;
        return output;
    }

    @Override
    public void close() {
        input.close();
    }
}
