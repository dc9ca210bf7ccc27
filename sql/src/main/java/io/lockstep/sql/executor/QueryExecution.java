package io.lockstep.sql.executor;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.work.Computation;
import io.lockstep.runtime.work.WorkInterruption;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.type.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a plan. It works only while a page is requested, always calls back from a later task of its loop,
 * and closes itself after the last page or an error. Once a row exceeds the budget of the {@link WorkMeter}, all further
 * slices run as computations off the loop. Sources are still used only on the loop.
 */
public final class QueryExecution implements RowSource {
    private static final int MAX_PAGE_BYTES = 256 << 10;

    private final Plan plan;
    private final EventLoop loop;
    private final Executor sliceExecutor;
    private final ExecutionTask task;
    private final OperatorFactory operators;
    private @Nullable Operator root;
    private @Nullable PageRequest request;
    private List<Object[]> pageRows = new ArrayList<>();
    private long pageBytes;
    private @Nullable Cancellable computation;
    private @Nullable Predicate<Object[]> sink;
    private boolean isSinkFull;
    private boolean isCostly;
    private boolean isScheduled;
    private boolean isClosed;

    private record PageRequest(Consumer<RowPage> onPage, Consumer<SqlError> onError) {}

    public QueryExecution(Plan plan, EvaluationContext context, ScanProvider scans, ExecutionResources resources) {
        this(plan, context, scans, resources, TieBreaking.INPUT_ORDER);
    }

    /** {@code tieBreaking} does not apply to the partial aggregates that {@code scans} compute. */
    public QueryExecution(
            Plan plan,
            EvaluationContext context,
            ScanProvider scans,
            ExecutionResources resources,
            TieBreaking tieBreaking) {
        this.plan = plan;
        this.loop = resources.loop();
        this.isCostly = context.isCostly();
        this.sliceExecutor = resources.sliceExecutor();
        this.task = new ExecutionTask(context, resources, tieBreaking, this::scheduleSlice);
        this.operators = new OperatorFactory(task, scans);
    }

    /**
     * Runs all slices on background threads, which pass each row to {@code rowSink}. Pages are then empty, and end when
     * {@code rowSink} returns false. It must neither block nor charge the {@link WorkMeter}.
     */
    public void setBackgroundSink(Predicate<Object[]> rowSink) {
        sink = rowSink;
        isCostly = true;
    }

    @Override
    public void fetch(Consumer<RowPage> onPage, Consumer<SqlError> onError) {
        checkState(request == null && !isClosed, "fetch with a pending request or after close; isClosed=%s", isClosed);
        request = new PageRequest(onPage, onError);
        scheduleSlice();
    }

    /** Returns what the operators hold outside the pools. Call it only between a page and the next request. */
    public long estimateUnreservedBytes() {
        return isClosed ? 0 : task.estimateUnreservedBytes();
    }

    /** Cancels the execution. A pending request gets no callback. */
    @Override
    public void close() {
        request = null;
        isClosed = true;
        if (computation != null) {
            // Its callback closes the operators.
            computation.cancel();
            return;
        }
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
        if (request == null || computation != null) {
            return;
        }
        RowPage page;
        try {
            page = isCostly ? null : WorkMeter.tryWithinBudget(this::computePage);
        } catch (RuntimeException | StackOverflowError e) {
            fail(e);
            return;
        }
        if (page != null) {
            deliverPage(page);
            return;
        }
        isCostly = true;
        task.deferEvents();
        Consumer<RowPage> onPage = result -> finishComputation(() -> deliverPage(result));
        Consumer<Throwable> onFailure = failure -> finishComputation(() -> fail(failure));
        computation = sink == null
                ? Computation.start(loop, this::computePage, onPage, onFailure)
                : Computation.startInBackground(loop, this::computePage, onPage, onFailure);
    }

    private void finishComputation(Runnable continuation) {
        computation = null;
        task.applyDeferredEvents();
        if (isClosed) {
            close();
        } else {
            continuation.run();
        }
    }

    private void deliverPage(RowPage page) {
        PageRequest current = request;
        if (current == null || (page.rows().isEmpty() && !page.isLast() && !isSinkFull)) {
            return;
        }
        isSinkFull = false;
        request = null;
        if (page.isLast()) {
            close();
        }
        current.onPage().accept(page);
    }

    private RowPage computePage() {
        task.startSlice();
        boolean isLast = false;
        try {
            isLast = fillPage();
        } catch (Suspension _) {
            // The cause of the suspension schedules the next slice.
        } catch (WorkInterruption interruption) {
            task.context().prepareReevaluation();
            throw interruption;
        }
        RowPage page = new RowPage(pageRows, isLast);
        pageRows = new ArrayList<>();
        pageBytes = 0;
        return page;
    }

    /** Returns whether the result has ended. May suspend. */
    private boolean fillPage() {
        if (root == null) {
            root = operators.createOperator(plan);
        }
        while (!isSinkFull && pageRows.size() < task.tuning().executorPageRows() && pageBytes < MAX_PAGE_BYTES) {
            Object[] row = root.nextRow();
            if (row == null) {
                return true;
            }
            if (sink == null) {
                pageRows.add(row);
                pageBytes += Values.estimateRowBytes(row);
            } else {
                isSinkFull = !sink.test(row);
            }
        }
        return false;
    }

    /** An execution changes no shared state, so a defect in it fails the query and not the node. */
    private void fail(Throwable cause) {
        PageRequest current = request;
        close();
        if (current != null) {
            current.onError().accept(SqlException.convertFailure(cause, "query execution failed"));
        }
    }
}
