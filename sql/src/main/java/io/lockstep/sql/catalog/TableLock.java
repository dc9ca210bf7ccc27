package io.lockstep.sql.catalog;

import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Keeps other sessions from writing tables, because the rollback of an open transaction would discard or invalidate their
 * rows. It ends with that transaction, or with the process {@code incarnation} of its node.
 *
 * @param undo what reverts the owner's {@link CatalogChange.Provisional} changes; null if its gateway undoes the changes
 * @param pinnedIds the relations whose definitions others may neither change nor build on, although they may write them
 * @param reservedNames the former names of renamed relations, which others may not take
 */
public record TableLock(
        UUID ownerId,
        int nodeId,
        long incarnation,
        List<Integer> tableIds,
        @Nullable UndoRecord undo,
        List<Integer> pinnedIds,
        List<String> reservedNames) {
    /** Refuses a schema change that conflicts with the lock of another transaction. */
    public static final SqlError CONFLICT = new SqlError(
            SqlState.LOCK_NOT_AVAILABLE, "an open transaction has dropped, truncated or altered a related relation");

    public TableLock {
        // Absent from the stored locks of 0.3.0.
        pinnedIds = Objects.requireNonNullElse(pinnedIds, List.of());
        reservedNames = Objects.requireNonNullElse(reservedNames, List.of());
    }

    /** Returns the tables that the owner has provisionally created or truncated, which nobody else may read yet. */
    public List<Integer> listRefilledTableIds(Catalog catalog) {
        return undo == null
                ? List.of()
                : undo.changedIds().stream()
                        .map(catalog::findTable)
                        .filter(Objects::nonNull)
                        .filter(undo::discardsRows)
                        .map(Table::id)
                        .toList();
    }

    /** Returns this lock after its owner has provisionally changed {@code before} to {@code after}. */
    TableLock extend(Catalog before, Catalog after) {
        Set<Integer> lockedIds = new TreeSet<>(tableIds);
        for (int id : after.listChangedIds(before)) {
            if (before.findTable(id) != null) {
                addAncestorIds(before, id, lockedIds);
            }
            if (before.findTable(id) != null || after.findTable(id) != null) {
                lockedIds.add(id);
            }
        }
        UndoRecord extended = Objects.requireNonNullElse(undo, UndoRecord.EMPTY).extend(before, after);
        return new TableLock(ownerId, nodeId, incarnation, List.copyOf(lockedIds), extended, pinnedIds, reservedNames);
    }

    /** A deletion in an ancestor would not find the rows that an undo restores, and would leave them without a parent. */
    private static void addAncestorIds(Catalog catalog, int tableId, Set<Integer> ids) {
        for (ForeignKey key : catalog.getTable(tableId).foreignKeys()) {
            if (ids.add(key.parentTableId())) {
                addAncestorIds(catalog, key.parentTableId(), ids);
            }
        }
    }
}
