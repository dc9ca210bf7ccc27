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
    private final RowCopies clientCopies = new RowCopies();
    private boolean hasMovedData;
    private boolean mayClientHaveMovedData;
    private boolean mayLastWriteMoveData;

    /** Records a write to {@code table} by the transaction that holds {@code lock}. */
    void recordWrite(Catalog catalog, TableLock lock, Table table, WriteFootprint write, ClientReads clientReads) {
        UndoRecord undo = requireNonNull(lock.undo());
        if (undo.discardsRows(table)) {
            recordCopy(write, _ -> true, clientReads);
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
            recordCopy(write, isKept.negate(), clientReads);
        }
        List<Integer> overwrittenColumns =
                write.assignedColumns().stream().filter(isKept).toList();
        hasMovedData |= copies.isOriginalRemoved(write, overwrittenColumns);
        clientReads.recordLastingWrite(write, overwrittenColumns);
        boolean mayMoveClientCopy = clientCopies.isOriginalRemoved(write, overwrittenColumns);
        mayClientHaveMovedData |= mayMoveClientCopy;
        mayLastWriteMoveData = mayMoveClientCopy || copies.isOriginalPossiblyRemoved(write, overwrittenColumns);
    }

    private void recordCopy(WriteFootprint write, Predicate<Integer> isCopyColumn, ClientReads clientReads) {
        copies.addWrite(write, isCopyColumn);
        clientCopies.addOriginalsOf(clientReads.getOriginals());
        // Unlike a statement, a client can write the copy after it has removed the original.
        mayClientHaveMovedData |= clientReads.isOriginalRemoved();
    }

    /** Like {@link #hasMovedData}, but also if the copy may have passed through the client. */
    boolean mayHaveMovedData() {
        return hasMovedData || mayClientHaveMovedData;
    }

    boolean hasMovedData() {
        return hasMovedData;
    }

    boolean mayLastWriteMoveData() {
        return mayLastWriteMoveData;
    }
}
