package io.lockstep.gateway.session;

import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The originals of the data that some writes have copied. If a rollback discards the copies, their removal must not commit alone. */
final class RowCopies {
    private final Map<Integer, BitSet> columnsByTableId = new HashMap<>();
    private final Set<Integer> storageIds = new HashSet<>();
    private boolean hasInsertedRows;

    /** {@code isCopyColumn} selects the assigned columns whose new values a rollback discards. */
    void addWrite(WriteFootprint write, Predicate<Integer> isCopyColumn) {
        hasInsertedRows |= write.insertsRows();
        storageIds.addAll(write.storageIds());
        write.copiedColumns().forEach(this::addColumns);
        for (int index = 0; index < write.assignedColumns().size(); index++) {
            if (isCopyColumn.test(write.assignedColumns().get(index))) {
                addColumns(write.tableId(), write.assignmentInputs().get(index));
            }
        }
    }

    private void addColumns(int tableId, BitSet columns) {
        columnsByTableId.computeIfAbsent(tableId, _ -> new BitSet()).or(columns);
    }

    /** Returns whether {@code write} deletes an original, or overwrites one in {@code assignedColumns} of its table. */
    boolean isOriginalRemoved(WriteFootprint write, List<Integer> assignedColumns) {
        if (columnsByTableId.isEmpty()) {
            return false;
        }
        BitSet copiedColumns = columnsByTableId.get(write.tableId());
        return write.deletedTableIds().stream().anyMatch(columnsByTableId::containsKey)
                || (copiedColumns != null && assignedColumns.stream().anyMatch(copiedColumns::get));
    }

    /** Like {@link #isOriginalRemoved}, but assumes that the client may have copied what a DELETE removes. */
    boolean isOriginalPossiblyRemoved(WriteFootprint write, List<Integer> assignedColumns) {
        return (hasInsertedRows && write.deletesRows()) || isOriginalRemoved(write, assignedColumns);
    }

    /** Returns whether the changes from {@code before} to {@code after} drop or truncate an original. */
    boolean isOriginalDiscarded(Catalog before, Catalog after) {
        return before.tables().stream().anyMatch(original -> {
            BitSet copiedColumns = columnsByTableId.get(original.id());
            Table changed = after.findTable(original.id());
            return copiedColumns != null
                    && storageIds.contains(original.storageId())
                    && (changed == null
                            || changed.storageId() != original.storageId()
                            || copiedColumns.stream()
                                    .anyMatch(column ->
                                            changed.columns().get(column).isDropped()));
        });
    }

    void clear() {
        columnsByTableId.clear();
        storageIds.clear();
        hasInsertedRows = false;
    }
}
