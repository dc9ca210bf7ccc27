package io.lockstep.shard.execution;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;

/** Buffers the rows that a statement must have read before it writes or sorts them, within a size limit. */
final class RowCollector {

    private final List<TableRow> rows = new ArrayList<>(1);
    private final Execution execution;
    private long sizeBytes;
    private long keyBytes;

    RowCollector(Execution execution) {
        this.execution = execution;
    }

    /** Adds {@code row} and returns true, so that it can serve as a visitor. */
    boolean add(TableRow row) {
        sizeBytes += row.estimateBytes();
        SizeLimit.RESULT.check(sizeBytes);
        keyBytes += row.key().bytes().length;
        execution.checkBufferBytes(sizeBytes + keyBytes);
        return rows.add(row.compact(sizeBytes));
    }

    int getRowCount() {
        return rows.size();
    }

    /** Returns the rows. Those of a large buffer are decoded on access. */
    List<TableRow> listRows(CompiledTable table, StatementContext context) {
        return rows.isEmpty() || !rows.getLast().isCompact()
                ? rows
                : Lists.transform(rows, row -> table.expandRow(row, context));
    }
}
