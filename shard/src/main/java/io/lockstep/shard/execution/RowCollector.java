package io.lockstep.shard.execution;

import java.util.ArrayList;
import java.util.List;

/** Buffers the rows that a statement must have read before it writes or sorts them, within a size limit. */
final class RowCollector {
    private static final int ROW_OVERHEAD_BYTES = 64;

    private final List<TableRow> rows = new ArrayList<>(1);
    private long sizeBytes;

    /** Adds {@code row} and returns true, so that it can serve as a visitor. */
    boolean add(TableRow row) {
        sizeBytes += ROW_OVERHEAD_BYTES + row.encoded().length;
        SizeLimit.RESULT.check(sizeBytes);
        return rows.add(row);
    }

    List<TableRow> rows() {
        return rows;
    }
}
