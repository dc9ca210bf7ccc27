package io.lockstep.sql.executor;

import io.lockstep.sql.type.Values;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps the rows of one operator for any number of readers. Those that exceed its memory go to the spill file. */
final class SharedRows {
    private final ExecutionTask task;
    private final Operator input;
    private final OperatorMemory memory;
    private final List<Object[]> firstRows = new ArrayList<>();
    private final SpillRun otherRows;
    private boolean isSpilling;
    private boolean isInputConsumed;

    SharedRows(ExecutionTask task, Operator input) {
        this.task = task;
        this.input = input;
        memory = task.createReservation();
        otherRows = new SpillRun(task);
    }

    Operator openReader() {
        return new Operator() {
            private final SpillRun spilledRows = otherRows.createReader();
            private int rowIndex;

            @Override
            public Object @Nullable [] nextRow() {
                consumeInput();
                task.chargeWork();
                return rowIndex < firstRows.size() ? firstRows.get(rowIndex++) : spilledRows.nextRow();
            }
        };
    }

    private void consumeInput() {
        while (!isInputConsumed) {
            Object[] row = input.nextRow();
            if (row == null) {
                isInputConsumed = true;
                otherRows.finishWriting();
                input.close();
            } else if (!isSpilling && memory.tryGrowWithinPool(Values.estimateRowBytes(row))) {
                firstRows.add(row);
            } else {
                isSpilling = true;
                otherRows.appendRow(row);
            }
        }
    }

    void close() {
        input.close();
        firstRows.clear();
        memory.release();
    }
}
