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
 * @param cascadingTableIds the tables from which others may not delete, because that would cascade through an uncommitted key
 */
public record TableLock(
        UUID ownerId,
        int nodeId,
        long incarnation,
        List<Integer> tableIds,
        @Nullable UndoRecord undo,
        List<Integer> pinnedIds,
        List<String> reservedNames,
        List<Integer> cascadingTableIds) {
    /** Refuses a schema change that conflicts with the lock of another transaction. */
    public static final SqlError CONFLICT = new SqlError(
            SqlState.LOCK_NOT_AVAILABLE, "an open transaction has dropped, truncated or altered a related relation");

    public TableLock {
        // Absent from the stored locks of earlier releases.
        pinnedIds = Objects.requireNonNullElse(pinnedIds, List.of());
        reservedNames = Objects.requireNonNullElse(reservedNames, List.of());
        cascadingTableIds = Objects.requireNonNullElse(cascadingTableIds, List.of());
    }

    /** Returns whether another session's write to {@code tableId} has to wait. */
    public boolean blocksWrite(int tableId, boolean isDelete) {
        return tableIds.contains(tableId) || (isDelete && cascadingTableIds.contains(tableId));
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
                // A deletion in a former ancestor would not find the rows that an undo restores, and leave them without
                // a parent.
                lockedIds.addAll(CatalogUndo.listSelfAndAncestorIds(before, id, _ -> true));
            }
            if (after.findTable(id) != null) {
                // A deletion in a new ancestor could cascade to the rows that an undo keeps.
                lockedIds.addAll(CatalogUndo.listSelfAndAncestorIds(
                        after, id, key -> before.findTable(id) != null && key.cascadesDelete()));
            }
        }
        UndoRecord extended = Objects.requireNonNullElse(undo, UndoRecord.EMPTY).extend(before, after);
        return new TableLock(
                ownerId,
                nodeId,
                incarnation,
                List.copyOf(lockedIds),
                extended,
                pinnedIds,
                reservedNames,
                cascadingTableIds);
    }
}
