package io.lockstep.sql.catalog;

import io.lockstep.sql.plan.ResultColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * What reverts the provisional changes of one transaction. While it exists, the shards keep the rows of its tables, and the
 * controller keeps the counters of its sequences.
 *
 * @param changedIds the relations that the changes have created, altered or dropped
 * @param originals those of them that existed before, as they are to be restored
 */
public record UndoRecord(List<Integer> changedIds, Catalog originals) {
    static final UndoRecord EMPTY = new UndoRecord(List.of(), Catalog.EMPTY);

    /** Returns whether the undo discards all rows of {@code table}, which is new or has been truncated. */
    public boolean discardsRows(Table table) {
        Table original = originals.findTable(table.id());
        return original == null ? changedIds.contains(table.id()) : original.storageId() != table.storageId();
    }

    /** Returns whether a scan of {@code columns} of {@code table} could have been bound differently before the changes. */
    boolean changesColumns(Table table, List<Integer> columns) {
        Table original = originals.findTable(table.id());
        if (original == null) {
            return false;
        }
        List<ResultColumn> originalColumns = original.getResultColumns();
        return !original.name().equals(table.name())
                || !table.getResultColumns().containsAll(originalColumns)
                || columns.stream()
                        .anyMatch(column -> original.columns().get(column).isDropped()
                                && !table.columns().get(column).isDropped());
    }

    /** Returns the record that restores the changed relations as {@code current} has them. */
    UndoRecord resetTo(Catalog current) {
        CatalogEditor editor = new CatalogEditor(Catalog.EMPTY);
        changedIds.stream().map(current::findRelation).filter(Objects::nonNull).forEach(editor::put);
        return new UndoRecord(changedIds, editor.build(0));
    }

    /** Returns the record that also reverts the change from {@code before} to {@code after}. */
    UndoRecord extend(Catalog before, Catalog after) {
        Set<Integer> ids = new TreeSet<>(changedIds);
        List<CatalogObject> objects = new ArrayList<>(originals.listDefinitions());
        for (int id : after.listChangedIds(before)) {
            CatalogObject original = before.findRelation(id);
            if (ids.add(id) && original != null) {
                objects.add(original);
            }
        }
        CatalogEditor editor = new CatalogEditor(Catalog.EMPTY);
        for (CatalogObject object : objects) {
            Table current = after.findTable(object.id());
            editor.put(
                    object instanceof Table table && current != null
                            ? CatalogUndo.restoreTable(table, current).withStorageId(table.storageId())
                            : object);
        }
        return new UndoRecord(List.copyOf(ids), editor.build(0));
    }
}
