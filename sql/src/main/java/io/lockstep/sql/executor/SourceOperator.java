package io.lockstep.sql.executor;

import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.type.ValueCosts;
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
            WorkMeter.runOnLoop(() -> source.fetch(nextPage -> task.applyEvent(() -> setPage(nextPage)), task::fail));
        }
        Object[] row = page.decodeRow(rowIndex);
        task.admitReceivedRow(ValueCosts.chargeRow(row));
        if (++rowIndex == page.rows().size()) {
            page = new RowPage(List.of(), page.isLast());
            rowIndex = 0;
        }
        return row;
    }

    private void setPage(RowPage nextPage) {
        page = nextPage;
        rowIndex = 0;
        isFetchPending = false;
    }

    @Override
    public void close() {
        WorkMeter.runOnLoop(source::close);
    }
}
