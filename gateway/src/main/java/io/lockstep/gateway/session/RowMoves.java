package io.lockstep.gateway.session;

import static java.util.Objects.requireNonNull;

import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.catalog.TableLock;
import io.lockstep.sql.catalog.UndoRecord;
import java.util.List;
import java.util.function.Predicate;

/** Detects writes that copy data into a table or column that a rollback discards, and then remove it from one that it keeps. */
final class RowMoves {
    private final RowCopies copies = new RowCopies();
    private boolean hasMovedData;
    private boolean mayLastWriteMoveData;

    /** Records a write to {@code table} by the transaction that holds {@code lock}. */
    void recordWrite(Catalog catalog, TableLock lock, Table table, WriteFootprint write) {
        UndoRecord undo = requireNonNull(lock.undo());
        if (undo.discardsRows(table)) {
            copies.addWrite(write, _ -> true);
            mayLastWriteMoveData = false;
            return;
        }
        List<TableColumn> keptColumns = undo.changedIds().contains(table.id()) && !write.deletesRows()
                ? catalog.revertProvisional(List.of(lock)).getTable(table.id()).columns()
                : table.columns();
        Predicate<Integer> isKept = column ->
                column < keptColumns.size() && !keptColumns.get(column).isDropped();
        List<Integer> writtenColumns = write.insertsRows() ? table.getVisibleColumns() : write.assignedColumns();
        if (!writtenColumns.stream().allMatch(isKept)) {
            copies.addWrite(write, isKept.negate());
        }
        List<Integer> overwrittenColumns =
                write.assignedColumns().stream().filter(isKept).toList();
        hasMovedData |= copies.isOriginalRemoved(write, overwrittenColumns);
        mayLastWriteMoveData = copies.isOriginalPossiblyRemoved(write, overwrittenColumns);
    }

    boolean hasMovedData() {
        return hasMovedData;
    }

    boolean mayLastWriteMoveData() {
        return mayLastWriteMoveData;
    }
}
