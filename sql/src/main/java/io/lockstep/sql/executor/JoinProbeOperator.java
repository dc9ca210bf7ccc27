package io.lockstep.sql.executor;

import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.plan.Plan;
import org.jspecify.annotations.Nullable;

/** Joins a stream of left rows with a hash table of right rows. */
final class JoinProbeOperator implements Operator {
    private final ExecutionTask task;
    private final JoinDefinition join;
    private final Operator left;
    private final JoinHashTable table;
    private final UnmatchedRowFilter unmatchedRows;
    private final ByteWriter keyBuffer = new ByteWriter();
    private Object @Nullable [] leftRow;
    private int candidateEntry;
    private boolean isLeftRowMatched;
    private int unmatchedScanEntry;

    /** Is called once for each left row of an outer join, and returns whether to emit it without a right row. */
    @FunctionalInterface
    interface UnmatchedRowFilter {
        boolean isUnmatched(boolean isMatchedInTable);
    }

    JoinProbeOperator(ExecutionTask task, JoinDefinition join, Operator left, JoinHashTable table) {
        this(task, join, left, table, isMatchedInTable -> !isMatchedInTable);
    }

    JoinProbeOperator(
            ExecutionTask task,
            JoinDefinition join,
            Operator left,
            JoinHashTable table,
            UnmatchedRowFilter unmatchedRows) {
        this.task = task;
        this.join = join;
        this.left = left;
        this.table = table;
        this.unmatchedRows = unmatchedRows;
    }

    @Override
    public Object @Nullable [] nextRow() {
        while (leftRow != null || advanceLeftRow()) {
            Object[] row = requireNonNull(leftRow);
            Object[] match = findNextMatch(row);
            if (match != null) {
                return match;
            }
            leftRow = null;
            if (join.kind() != Plan.JoinKind.INNER && unmatchedRows.isUnmatched(isLeftRowMatched)) {
                return padLeftRow(row);
            }
        }
        return join.kind() == Plan.JoinKind.FULL ? findNextUnmatchedRightRow() : null;
    }

    private boolean advanceLeftRow() {
        Object[] row = left.nextRow();
        if (row == null) {
            return false;
        }
        leftRow = row;
        isLeftRowMatched = false;
        join.left().writeKey(row, keyBuffer);
        candidateEntry = join.left().hasNullKey(row)
                ? JoinHashTable.NO_ENTRY
                : table.findFirstMatch(keyBuffer.array(), keyBuffer.size());
        keyBuffer.resetAndTrim();
        return true;
    }

    private Object @Nullable [] findNextMatch(Object[] row) {
        while (candidateEntry != JoinHashTable.NO_ENTRY) {
            task.chargeWork();
            int entry = candidateEntry;
            Object[] output =
                    table.decodeRow(entry, padLeftRow(row), join.left().columnCount());
            task.admitComputedRow(output);
            boolean isMatch = join.residual().test(output, task.context());
            candidateEntry = table.findNextMatch(entry);
            if (isMatch) {
                isLeftRowMatched = true;
                table.markMatched(entry);
                return output;
            }
        }
        return null;
    }

    private Object @Nullable [] findNextUnmatchedRightRow() {
        while (unmatchedScanEntry < table.sizeBytes()) {
            task.chargeWork();
            int entry = unmatchedScanEntry;
            unmatchedScanEntry = table.getEntryEnd(entry);
            if (!table.isMatched(entry)) {
                return table.decodeRow(entry, createOutputRow(), join.left().columnCount());
            }
        }
        return null;
    }

    private Object[] padLeftRow(Object[] row) {
        Object[] output = createOutputRow();
        System.arraycopy(row, 0, output, 0, join.left().columnCount());
        return output;
    }

    private Object[] createOutputRow() {
        return new Object[join.left().columnCount() + join.right().columnCount()];
    }
}
