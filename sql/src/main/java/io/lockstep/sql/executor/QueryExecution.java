package io.lockstep.sql.executor;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.type.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a plan. It works only while a page is requested, always calls back from a later task of its loop,
 * and closes itself after the last page or an error.
 */
public final class QueryExecution implements RowSource {
    private static final int MAX_PAGE_BYTES = 1 << 20;

    private final Plan plan;
    private final Executor sliceExecutor;
    private final ExecutionTask task;
    private final OperatorFactory operators;
    private @Nullable Operator root;
    private @Nullable PageRequest request;
    private boolean isScheduled;
    private boolean isClosed;

    private record PageRequest(Consumer<RowPage> onPage, Consumer<SqlError> onError) {}

    public QueryExecution(Plan plan, EvaluationContext context, ScanProvider scans, ExecutionResources resources) {
        this.plan = plan;
        this.sliceExecutor = resources.sliceExecutor();
        this.task = new ExecutionTask(context, resources, this::scheduleSlice);
        this.operators = new OperatorFactory(task, scans);
    }

    @Override
    public void fetch(Consumer<RowPage> onPage, Consumer<SqlError> onError) {
        checkState(request == null && !isClosed, "fetch with a pending request or after close; isClosed=%s", isClosed);
        request = new PageRequest(onPage, onError);
        scheduleSlice();
    }

    /** Cancels the execution. A pending request gets no callback. */
    @Override
    public void close() {
        request = null;
        isClosed = true;
        if (root != null) {
            root.close();
        }
        operators.close();
        task.spillFile().close();
    }

    private void scheduleSlice() {
        if (request != null && !isScheduled) {
            isScheduled = true;
            sliceExecutor.execute(this::runSlice);
        }
    }

    private void runSlice() {
        isScheduled = false;
        PageRequest current = request;
        if (current == null) {
            return;
        }
        RowPage page;
        try {
            page = computePage();
        } catch (RuntimeException | StackOverflowError e) {
            close();
            current.onError().accept(convertFailure(e));
            return;
        }
        if (isClosed || (page.rows().isEmpty() && !page.isLast())) {
            return;
        }
        request = null;
        if (page.isLast()) {
            close();
        }
        current.onPage().accept(page);
    }

    private RowPage computePage() {
        task.startSlice();
        if (root == null) {
            root = operators.createOperator(plan);
        }
        List<Object[]> rows = new ArrayList<>();
        int maxRowCount = task.tuning().executorPageRows();
        try {
            for (long byteCount = 0; rows.size() < maxRowCount && byteCount < MAX_PAGE_BYTES; ) {
                Object[] row = root.nextRow();
                if (row == null) {
                    return new RowPage(rows, true);
                }
                rows.add(row);
                byteCount += Values.estimateRowBytes(row);
            }
        } catch (Suspension _) {
            // The cause of the suspension schedules the next slice.
        }
        return new RowPage(rows, false);
    }

    /** An execution changes no shared state, so a defect in it fails the query and not the node. */
    private static SqlError convertFailure(Throwable cause) {
        return SqlException.convertFailure(cause, "query execution failed");
    }
}
