package io.lockstep.sql.executor;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.plan.SortKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** ORDER BY, optionally knowing that only the first rows are read. */
final class SortOperator implements Operator {
    private final Operator input;
    private final List<SortKey> keys;
    private final TieBreaking tieBreaking;
    private final ExternalSorter sorter;
    private final ByteWriter keyBuffer = new ByteWriter();
    private boolean isInputConsumed;

    SortOperator(ExecutionTask task, Operator input, List<SortKey> keys, long rowLimit) {
        this.input = input;
        this.keys = keys;
        this.tieBreaking = task.tieBreaking();
        this.sorter = new ExternalSorter(task, rowLimit);
    }

    @Override
    public Object @Nullable [] nextRow() {
        while (!isInputConsumed) {
            sorter.spillIfFull();
            Object[] row = input.nextRow();
            if (row == null) {
                isInputConsumed = true;
            } else {
                keyBuffer.reset();
                Rows.writeSortKey(keyBuffer, row, keys);
                tieBreaking.writeTieBreaker(keyBuffer, row, 0, row.length);
                sorter.addRow(Rows.takeBytes(keyBuffer), row);
            }
        }
        return sorter.nextRow();
    }

    @Override
    public void close() {
        input.close();
        sorter.close();
    }
}
