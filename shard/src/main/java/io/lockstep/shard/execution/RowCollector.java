package io.lockstep.shard.execution;

import static java.util.Objects.requireNonNull;

import io.lockstep.shard.change.ChangeBuffer;
import java.util.function.Consumer;

/** Buffers the rows that a statement must have read before it writes them, within a size limit. */
final class RowCollector {
    static final int ROW_OVERHEAD_BYTES = 64;

    private final ChangeBuffer rows = new ChangeBuffer();
    private final StatementContext context;
    private long sizeBytes;

    RowCollector(StatementContext context) {
        this.context = context;
    }

    /** Copies {@code row} and returns true, so that it can serve as a visitor. */
    boolean add(TableRow row) {
        sizeBytes += ROW_OVERHEAD_BYTES + row.stored().length();
        SizeLimit.RESULT.check(sizeBytes);
        context.execution().checkBufferBytes(rows.getSizeBytes() + row.stored().length());
        rows.add(row.key(), null, row.stored());
        return true;
    }

    /** Loads each row into the context's {@code existingRow}, and runs {@code action}. */
    void forEachRow(CompiledTable table, Consumer<StatementContext> action) {
        TableRow row = context.existingRow;
        rows.drainChanges(change -> {
            row.key().setToChange(context.shardId(), change);
            table.loadRow(requireNonNull(change.getAfter(row.stored())), row, context);
            action.accept(context);
        });
    }
}
