package io.lockstep.gateway.session;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.catalog.View;
import java.util.ArrayList;
import java.util.List;

/** Derives the change that takes back the difference between two catalog versions. */
final class CatalogUndo {
    private CatalogUndo() {}

    /** Returns whether going from {@code before} to {@code after} discards no rows, columns or objects. */
    static boolean isReversible(Catalog before, Catalog after) {
        for (Table table : before.tables()) {
            Table changed = after.findTable(table.id());
            if (changed == null
                    || changed.storageId() != table.storageId()
                    || !changed.getVisibleColumns().containsAll(table.getVisibleColumns())) {
                return false;
            }
        }
        return listObjects(before).stream().allMatch(object -> after.findRelation(object.id()) != null)
                && after.users().equals(before.users());
    }

    /** Returns the change to apply to {@code current}. Objects that {@code after} did not change are left alone. */
    static CatalogChange createUndo(Catalog before, Catalog after, Catalog current) {
        List<CatalogChange> changes = new ArrayList<>();
        for (CatalogObject object : listObjects(after)) {
            CatalogObject original = before.findRelation(object.id());
            if (original == null) {
                changes.add(new CatalogChange.Drop(object.id()));
            } else if (original instanceof Table table) {
                if (table.revision() != after.getTable(table.id()).revision()) {
                    changes.add(
                            new CatalogChange.AlterTable(restoreTable(table, current.getTable(table.id())), List.of()));
                }
            } else {
                if (!original.name().equals(object.name())) {
                    changes.add(new CatalogChange.Rename(original.id(), original.name()));
                }
                if (original instanceof View view
                        && !view.sql().equals(after.getView(view.id()).sql())) {
                    changes.add(new CatalogChange.ReplaceView(view));
                }
            }
        }
        return new CatalogChange.Batch(changes);
    }

    /** Lists owned objects before their owners, whose removal would take them along. */
    private static List<CatalogObject> listObjects(Catalog catalog) {
        return ImmutableList.copyOf(
                Iterables.concat(catalog.indexes(), catalog.sequences(), catalog.views(), catalog.tables()));
    }

    private static Table restoreTable(Table original, Table current) {
        List<TableColumn> columns = new ArrayList<>(original.columns());
        current.columns().stream().skip(columns.size()).forEach(added -> columns.add(added.markDropped()));
        return new Table(
                current.id(),
                current.storageId(),
                current.revision(),
                original.name(),
                columns,
                original.primaryKeyName(),
                original.primaryKey(),
                original.checks(),
                original.foreignKeys(),
                original.localIndexes());
    }
}
