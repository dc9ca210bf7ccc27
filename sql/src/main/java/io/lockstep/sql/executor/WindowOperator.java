package io.lockstep.sql.executor;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.WindowCall;
import io.lockstep.sql.type.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes {@link Plan.WindowCalls} over rows that are sorted by partition and order. It holds one partition in memory. */
final class WindowOperator implements Operator {
    /** The index entries of a row, and its partial result in one moving frame. */
    private static final int BYTES_PER_ROW_AND_CALL = 48;

    private final ExecutionTask task;
    private final Operator input;
    private final Plan.WindowCalls node;
    private final OperatorMemory memory;
    private final @Nullable FrameAggregator[] aggregators;
    private WindowPartition partition;
    private boolean isPartitionComplete;

    /** An input row that is not in {@link #partition} yet. */
    private Object @Nullable [] pendingRow;

    private int rowIndex;

    /** The results that the current row has so far. */
    private final List<@Nullable Object> results = new ArrayList<>();

    WindowOperator(ExecutionTask task, Operator input, Plan.WindowCalls node) {
        this.task = task;
        this.input = input;
        this.node = node;
        memory = task.createReservation();
        aggregators = new FrameAggregator[node.calls().size()];
        partition = new WindowPartition(node.order());
    }

    @Override
    public Object @Nullable [] nextRow() {
        if (isPartitionComplete && rowIndex == partition.size() && pendingRow != null) {
            startPartition();
        }
        loadPartition();
        if (rowIndex == partition.size()) {
            return null;
        }
        task.chargeWork();
        while (results.size() < aggregators.length) {
            results.add(computeResult(results.size()));
        }
        Object[] row = partition.getRow(rowIndex);
        Object[] output = Arrays.copyOf(row, row.length + results.size());
        System.arraycopy(results.toArray(), 0, output, row.length, results.size());
        task.admitComputedRow(output);
        results.clear();
        rowIndex++;
        return output;
    }

    @Override
    public void close() {
        input.close();
        startPartition();
    }

    private void startPartition() {
        partition = new WindowPartition(node.order());
        Arrays.fill(aggregators, null);
        memory.release();
        isPartitionComplete = false;
        rowIndex = 0;
    }

    private void loadPartition() {
        while (!isPartitionComplete) {
            Object[] row = pendingRow != null ? pendingRow : input.nextRow();
            pendingRow = row;
            isPartitionComplete = row == null
                    || (partition.size() > 0 && Rows.differIn(row, partition.getRow(0), node.partitionColumns()));
            if (row != null && !isPartitionComplete) {
                memory.growOrThrow(
                        Values.estimateRowBytes(row) + (long) BYTES_PER_ROW_AND_CALL * aggregators.length,
                        "a partition of a window function");
                partition.addRow(row);
                pendingRow = null;
            }
        }
    }

    private @Nullable Object computeResult(int callIndex) {
        WindowCall call = node.calls().get(callIndex);
        int group = partition.getGroup(rowIndex);
        return switch (call.function()) {
            case ROW_NUMBER -> rowIndex + 1L;
            case RANK -> partition.getGroupStart(group) + 1L;
            case DENSE_RANK -> group + 1L;
            case PERCENT_RANK -> (double) partition.getGroupStart(group) / Math.max(1, partition.size() - 1);
            case CUME_DIST -> (double) partition.getGroupStart(group + 1L) / partition.size();
            case NTILE -> computeBucket((Long) getArgument(call, 0, 0));
            case LAG -> readNeighbor(call, -1);
            case LEAD -> readNeighbor(call, 1);
            case FIRST_VALUE -> readFromFrame(call, 1, /* isFromEnd= */ false);
            case LAST_VALUE -> readFromFrame(call, 1, /* isFromEnd= */ true);
            case NTH_VALUE ->
                getArgument(call, 1, rowIndex) instanceof Long position
                        ? readFromFrame(call, position, /* isFromEnd= */ false)
                        : null;
            case AGGREGATE -> computeAggregate(callIndex);
        };
    }

    /** The first buckets have one row more than the others. */
    private @Nullable Long computeBucket(@Nullable Long bucketCount) {
        if (bucketCount == null) {
            return null;
        }
        if (bucketCount <= 0) {
            throw new SqlException(SqlState.INVALID_ARGUMENT_FOR_NTILE, "argument of ntile must be greater than zero");
        }
        long smallSize = partition.size() / bucketCount;
        long largeCount = partition.size() % bucketCount;
        return 1
                + (rowIndex < largeCount * (smallSize + 1)
                        ? rowIndex / (smallSize + 1)
                        : (rowIndex - largeCount) / smallSize);
    }

    private @Nullable Object readNeighbor(WindowCall call, int direction) {
        int argumentCount = call.argumentColumns().size();
        if (!((argumentCount > 1 ? getArgument(call, 1, rowIndex) : (Object) 1L) instanceof Long offset)) {
            return null;
        }
        long index = rowIndex + direction * offset;
        if (index >= 0 && index < partition.size()) {
            return getArgument(call, 0, (int) index);
        }
        return argumentCount > 2 ? getArgument(call, 2, rowIndex) : null;
    }

    /** Returns the first argument of the row at {@code position}, from 1, in the frame. */
    private @Nullable Object readFromFrame(WindowCall call, long position, boolean isFromEnd) {
        if (position <= 0) {
            throw new SqlException(
                    SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE, "argument of nth_value must be greater than zero");
        }
        int[] bounds = partition.listFrameRanges(call.frame(), rowIndex);
        long remaining = position;
        for (int i = 0; i < bounds.length; i += 2) {
            int start = bounds[isFromEnd ? bounds.length - 2 - i : i];
            int end = bounds[isFromEnd ? bounds.length - 1 - i : i + 1];
            if (remaining <= end - start) {
                return getArgument(call, 0, (int) (isFromEnd ? end - remaining : start + remaining - 1));
            }
            remaining -= end - start;
        }
        return null;
    }

    private @Nullable Object computeAggregate(int callIndex) {
        WindowCall call = node.calls().get(callIndex);
        FrameAggregator aggregator = aggregators[callIndex];
        if (aggregator == null) {
            aggregator = new FrameAggregator(task, partition, call);
            aggregators[callIndex] = aggregator;
        }
        return aggregator.compute(partition.listFrameRanges(call.frame(), rowIndex));
    }

    private @Nullable Object getArgument(WindowCall call, int argumentIndex, int row) {
        return partition.getRow(row)[call.argumentColumns().get(argumentIndex)];
    }
}
