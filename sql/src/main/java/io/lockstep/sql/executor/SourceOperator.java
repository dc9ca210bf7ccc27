package io.lockstep.sql.executor;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a {@link RowSource}. */
final class SourceOperator implements Operator {
    private final ExecutionTask task;
    private final RowSource source;
    private RowPage page = new RowPage(List.of(), false);
    private int rowIndex;
    private boolean isFetchPending;

    SourceOperator(ExecutionTask task, RowSource source) {
        this.task = task;
        this.source = source;
    }

    @Override
    public Object @Nullable [] nextRow() {
        task.chargeWork();
        while (rowIndex == page.rows().size()) {
            if (page.isLast()) {
                return null;
            }
            if (isFetchPending) {
                throw new Suspension();
            }
            isFetchPending = true;
            source.fetch(this::onPage, task::fail);
        }
        return page.rows().get(rowIndex++);
    }

    private void onPage(RowPage nextPage) {
        page = nextPage;
        rowIndex = 0;
        isFetchPending = false;
        task.resume();
    }

    @Override
    public void close() {
        source.close();
    }
}
