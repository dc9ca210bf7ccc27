package io.lockstep.gateway.session;

import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The originals of the data that some statements have copied. If a rollback discards the copies, their removal must not commit alone. */
final class RowCopies {
    private final Map<ReadFootprint.Storage, BitSet> columnsByStorage = new HashMap<>();
    private boolean hasInsertedRows;

    void addRead(ReadFootprint read) {
        read.columnsByStorage().forEach(this::addColumns);
    }

    /** {@code isCopyColumn} selects the assigned columns whose new values a rollback discards. */
    void addWrite(WriteFootprint write, Predicate<Integer> isCopyColumn) {
        hasInsertedRows |= write.insertsRows();
        addRead(write.sources());
        for (int index = 0; index < write.assignedColumns().size(); index++) {
            if (isCopyColumn.test(write.assignedColumns().get(index))) {
                addColumns(write.target(), write.assignmentInputs().get(index));
            }
        }
    }

    void addOriginalsOf(RowCopies other) {
        other.columnsByStorage.forEach(this::addColumns);
    }

    private void addColumns(ReadFootprint.Storage storage, BitSet columns) {
        columnsByStorage.computeIfAbsent(storage, _ -> new BitSet()).or(columns);
    }

    /** Returns whether {@code write} deletes an original, or overwrites one in {@code assignedColumns} of its table. */
    boolean isOriginalRemoved(WriteFootprint write, List<Integer> assignedColumns) {
        if (columnsByStorage.isEmpty()) {
            return false;
        }
        if (write.deletesRows()) {
            return columnsByStorage.keySet().stream()
                    .anyMatch(storage -> write.deletedTableIds().contains(storage.tableId()));
        }
        BitSet copiedColumns = columnsByStorage.get(write.target());
        return copiedColumns != null && assignedColumns.stream().anyMatch(copiedColumns::get);
    }

    /** Like {@link #isOriginalRemoved}, but assumes that inserted rows were read, elsewhere, from what a DELETE removes. */
    boolean isOriginalPossiblyRemoved(WriteFootprint write, List<Integer> assignedColumns) {
        return (hasInsertedRows && write.deletesRows()) || isOriginalRemoved(write, assignedColumns);
    }

    /** Returns whether {@code after} has dropped or truncated a copied column that, if given, {@code before} has. */
    boolean isOriginalDiscarded(@Nullable Catalog before, Catalog after) {
        return columnsByStorage.entrySet().stream()
                .anyMatch(original -> original.getValue().stream()
                        .anyMatch(column -> (before == null || hasColumn(before, original.getKey(), column))
                                && !hasColumn(after, original.getKey(), column)));
    }

    private static boolean hasColumn(Catalog catalog, ReadFootprint.Storage storage, int column) {
        Table table = catalog.findTable(storage.tableId());
        return table != null
                && table.storageId() == storage.storageId()
                && table.getVisibleColumns().contains(column);
    }

    void clear() {
        columnsByStorage.clear();
        hasInsertedRows = false;
    }
}
