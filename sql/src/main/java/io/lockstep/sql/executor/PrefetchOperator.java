package io.lockstep.sql.executor;

import io.lockstep.sql.expression.SearchableArray;
import io.lockstep.sql.type.Values;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the first rows of its input ahead, to find out whether the input is small. */
final class PrefetchOperator implements Operator {

    private static final int MAX_BYTES = 512 << 10;

    private final ExecutionTask task;
    private final Operator input;
    private final int maxRowCount;
    private final ArrayDeque<Object[]> rows = new ArrayDeque<>();
    private long byteCount;
    private boolean isInputConsumed;

    PrefetchOperator(ExecutionTask task, Operator input, int maxRowCount) {
        this.task = task;
        this.input = input;
        this.maxRowCount = maxRowCount;
    }

    /** Returns whether the whole input fits in the buffer. Call it before {@link #nextRow}. May suspend. */
    boolean prefetchAll() {
        while (!isInputConsumed && rows.size() <= maxRowCount && byteCount <= MAX_BYTES) {
            Object[] row = input.nextRow();
            if (row == null) {
                isInputConsumed = true;
            } else {
                rows.add(row);
                long rowBytes = Values.estimateRowBytes(row);
                byteCount += rowBytes;
                task.addUnreservedBytes(rowBytes);
            }
        }
        return isInputConsumed;
    }

    /** Returns the distinct values other than null in one column of the buffered rows. */
    SearchableArray collectValues(int column) {
        return new SearchableArray(rows.stream()
                .map(row -> row[column])
                .filter(Objects::nonNull)
                .distinct()
                .toArray());
    }

    @Override
    public Object @Nullable [] nextRow() {
        return rows.isEmpty() && !isInputConsumed ? input.nextRow() : rows.poll();
    }

    @Override
    public void close() {
        task.addUnreservedBytes(-byteCount);
        byteCount = 0;
        input.close();
    }
}
