package io.lockstep.sql.executor;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.type.Values;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes rows on in their order, after loading what their correlated subqueries will read. Batches start with one row and
 * double, so a query that stops early has read at most twice the rows that it needs.
 */
final class SubqueryBatchOperator implements Operator {
    private static final int MAX_BATCH_ROWS = 16_384;

    private final Operator input;
    private final List<CorrelatedScan> scans;
    private final OperatorMemory memory;
    private final ArrayDeque<Object[]> batch = new ArrayDeque<>();
    private int batchRowLimit = 1;
    private int maxBatchRowLimit = MAX_BATCH_ROWS;
    private boolean isCollected;
    private boolean isLoaded;

    /** Read from the input, but not yet part of a batch. */
    private Object @Nullable [] pendingRow;

    /** The error of a row that was read ahead. It counts only if the consumer gets that far. */
    private @Nullable SqlException deferredError;

    SubqueryBatchOperator(ExecutionTask task, Operator input, List<CorrelatedScan> scans) {
        this.input = input;
        this.scans = scans;
        this.memory = task.createReservation();
    }

    @Override
    public Object @Nullable [] nextRow() {
        if (isLoaded && batch.isEmpty()) {
            releaseBatch();
            isCollected = false;
            isLoaded = false;
            batchRowLimit = Math.min(2 * batchRowLimit, maxBatchRowLimit);
        }
        while (!isCollected) {
            isCollected = batch.size() >= batchRowLimit || !tryAddRow();
        }
        if (!isLoaded && batch.size() > 1 && !scans.stream().allMatch(CorrelatedScan::tryLoad)) {
            maxBatchRowLimit = batch.size() / 2;
        }
        isLoaded = true;
        if (batch.isEmpty() && deferredError != null) {
            throw deferredError;
        }
        return batch.poll();
    }

    private boolean tryAddRow() {
        if (pendingRow == null && deferredError == null) {
            try {
                pendingRow = input.nextRow();
            } catch (SqlException e) {
                deferredError = e;
            }
        }
        Object[] row = pendingRow;
        if (row == null
                || !scans.stream().allMatch(scan -> scan.tryAddKey(row))
                || (!batch.isEmpty() && !memory.tryGrowWithinPool(Values.estimateRowBytes(row)))) {
            return false;
        }
        pendingRow = null;
        return batch.add(row);
    }

    private void releaseBatch() {
        scans.forEach(CorrelatedScan::reset);
        memory.release();
    }

    @Override
    public void close() {
        input.close();
        releaseBatch();
    }
}
