package io.lockstep.shard.execution;

import java.util.ArrayList;
import java.util.List;

/** Buffers the rows that a statement must have read before it writes or sorts them, within a size limit. */
final class RowCollector {

    private final List<TableRow> rows = new ArrayList<>(1);
    private long sizeBytes;

    /** Adds {@code row} and returns true, so that it can serve as a visitor. */
    boolean add(TableRow row) {
        sizeBytes += row.estimateBytes();
        SizeLimit.RESULT.check(sizeBytes);
        return rows.add(row);
    }

    List<TableRow> rows() {
        return rows;
    }
}
