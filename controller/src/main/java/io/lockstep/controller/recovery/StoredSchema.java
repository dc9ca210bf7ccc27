package io.lockstep.controller.recovery;

import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogUndo;
import io.lockstep.sql.catalog.Table;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a shard node stores so that a forced recovery can interpret its rows without a current controller log.
 *
 * @param checkedTablesById earlier definitions of the tables whose rows on this node may violate a later constraint
 * @param callCountsBySequenceId see {@link SequenceCheckpoint}
 */
public record StoredSchema(
        Catalog catalog, Map<Integer, Table> checkedTablesById, Map<Integer, Long> callCountsBySequenceId) {
    /** Returns the latest definition of {@code tableId} whose constraints hold for the node's rows. */
    @Nullable
    Table findCheckedTable(int tableId) {
        return checkedTablesById.getOrDefault(tableId, catalog.findTable(tableId));
    }

    /**
     * Returns this schema with the catalog {@code next}. A new constraint counts as checked once its transaction has
     * released the table, and once the node has the deletions that may have preceded it.
     */
    public StoredSchema advanceTo(Catalog next, Map<Integer, Long> callCounts, boolean isCaughtUp) {
        Set<Integer> tableIds = new TreeSet<>(checkedTablesById.keySet());
        tableIds.addAll(next.listChangedIds(catalog));
        Map<Integer, Table> checkedTables = new TreeMap<>();
        for (int tableId : tableIds) {
            Table checked = findCheckedTable(tableId);
            Table table = next.findTable(tableId);
            if (checked != null && table != null && (!isCaughtUp || isPinned(next, tableId))) {
                checkedTables.put(tableId, removeDroppedConstraints(checked, table));
            }
        }
        return new StoredSchema(next, checkedTables, callCounts);
    }

    /** The node accepts rows that violate what {@code next} has dropped. An index that is added again has a new id. */
    private static Table removeDroppedConstraints(Table checked, Table next) {
        Table common = CatalogUndo.removeAddedConstraints(
                CatalogRecovery.includeReboundChecks(/* checked= */ next, /* current= */ checked), checked, checked);
        return new Table(
                checked.id(),
                checked.storageId(),
                checked.revision(),
                checked.name(),
                common.columns(),
                checked.primaryKeyName(),
                checked.primaryKey(),
                common.checks(),
                common.foreignKeys(),
                checked.localIndexes(),
                checked.isFollowed());
    }

    private static boolean isPinned(Catalog catalog, int tableId) {
        return catalog.tableLocks().stream()
                .anyMatch(lock -> lock.pinnedIds().contains(tableId)
                        || (lock.undo() != null && lock.undo().changedIds().contains(tableId)));
    }
}
