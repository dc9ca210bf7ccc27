package io.lockstep.sql.catalog;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Compares catalog versions by what it takes to return to the earlier one. The changes that it derives serve only the tentative
 * changes that feature version 1 stored; everything else is undone by its {@link UndoRecord}.
 */
public final class CatalogUndo {
    private CatalogUndo() {}

    /** Returns whether going from {@code before} to {@code after} discards no rows, columns, constraints or objects. */
    public static boolean isReversible(Catalog before, Catalog after) {
        return !discardsData(before, after)
                && selectOriginals(before, after).tables().stream()
                        .allMatch(table -> keepsConstraints(table, after.getTable(table.id())))
                && selectOriginals(before, after).listDefinitions().stream()
                        .allMatch(object -> after.findRelation(object.id()) != null)
                && after.users().equals(before.users());
    }

    /** Returns whether going from {@code before} to {@code after} drops or truncates a table, or drops a column. */
    public static boolean discardsData(Catalog before, Catalog after) {
        return selectOriginals(before, after).tables().stream().anyMatch(table -> {
            Table changed = after.findTable(table.id());
            return changed == null
                    || changed.storageId() != table.storageId()
                    || !changed.getVisibleColumns().containsAll(table.getVisibleColumns());
        });
    }

    /** Returns the change to apply to {@code current}. Objects that {@code after} did not change are left alone. Fails with 40001 if a changed table has been altered again. */
    public static CatalogChange createUndo(Catalog before, Catalog after, Catalog current) {
        List<CatalogChange> changes = new ArrayList<>();
        for (CatalogObject object : listObjects(after.retainRelations(after.listChangedIds(before)))) {
            CatalogObject original = before.findRelation(object.id());
            if (original == null) {
                changes.add(new CatalogChange.Drop(object.id()));
            } else if (original instanceof Table table) {
                if (table.revision() != after.getTable(table.id()).revision()) {
                    checkUnaltered(after.getTable(table.id()), current.getTable(table.id()));
                    changes.add(
                            new CatalogChange.AlterTable(restoreTable(table, current.getTable(table.id())), List.of()));
                    if (gainsPrimaryKey(table, after.getTable(table.id()))) {
                        // The rows are stored under the removed key, and the next key expects an empty table.
                        changes.add(new CatalogChange.TruncateTable(table.id(), CatalogObject.UNASSIGNED_ID));
                    }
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
        return new CatalogChange.Undo(changes);
    }

    /** Returns whether {@code changed} has the rows, columns and constraints of {@code original}, and perhaps more. */
    static boolean isExtension(Table original, Table changed) {
        return original.storageId() == changed.storageId()
                && keepsConstraints(original, changed)
                && original.primaryKey().equals(changed.primaryKey())
                && changed.getVisibleColumns().containsAll(original.getVisibleColumns());
    }

    /** Returns whether a write to {@code extension} stores the same row as one to {@code original}, if it succeeds. */
    static boolean addsOnlyConstraints(Table original, Table extension) {
        return original.name().equals(extension.name())
                && Lists.transform(original.columns(), column -> column.withNotNull(false))
                        .equals(Lists.transform(extension.columns(), column -> column.withNotNull(false)));
    }

    /** Returns the tables from which a deletion cascades into {@code original}, through a key that it has gained in {@code after}. */
    static List<Integer> listCascadingTableIds(Table original, Catalog after) {
        return after.getTable(original.id()).foreignKeys().stream()
                .filter(key -> key.changesChildren() && !original.foreignKeys().contains(key))
                .flatMap(
                        key -> listSelfAndAncestorIds(after, key.parentTableId(), ForeignKey::changesChildren).stream())
                .toList();
    }

    /** Returns {@code tableId}, and the tables that it references through any number of keys that match {@code isFollowed}. */
    static List<Integer> listSelfAndAncestorIds(Catalog catalog, int tableId, Predicate<ForeignKey> isFollowed) {
        return ImmutableList.copyOf(Traverser.<Integer>forGraph(id -> catalog.getTable(id).foreignKeys().stream()
                        .filter(isFollowed)
                        .map(ForeignKey::parentTableId)
                        .toList())
                .breadthFirst(tableId));
    }

    public static boolean gainsPrimaryKey(Table original, Table changed) {
        return !original.hasDeclaredKey() && changed.hasDeclaredKey();
    }

    /** Returns the change that removes from {@code current} only the constraints that {@code after} added. */
    public static CatalogChange createConstraintRemoval(Catalog before, Catalog after, Catalog current) {
        List<CatalogChange> changes = new ArrayList<>();
        for (Table changed : after.listChangedTables(before)) {
            Table original = before.findTable(changed.id());
            Table table = current.findTable(changed.id());
            if (original != null && table != null && original.revision() != changed.revision()) {
                changes.add(new CatalogChange.AlterTable(removeAddedConstraints(original, changed, table), List.of()));
            }
        }
        return new CatalogChange.Undo(changes);
    }

    /** Returns {@code current} without the constraints that {@code changed} has and {@code original} lacks. */
    public static Table removeAddedConstraints(Table original, Table changed, Table current) {
        List<TableColumn> columns = new ArrayList<>(current.columns());
        for (int i = 0; i < changed.columns().size(); i++) {
            boolean wasNotNull =
                    i < original.columns().size() && original.columns().get(i).isNotNull();
            if (changed.columns().get(i).isNotNull()
                    && !wasNotNull
                    && !current.primaryKey().contains(i)) {
                columns.set(i, columns.get(i).withNotNull(false));
            }
        }
        return new Table(
                current.id(),
                current.storageId(),
                current.revision(),
                current.name(),
                columns,
                current.primaryKeyName(),
                current.primaryKey(),
                removeAdded(original.checks(), changed.checks(), current.checks(), Function.identity()),
                removeAdded(original.foreignKeys(), changed.foreignKeys(), current.foreignKeys(), Function.identity()),
                removeAdded(
                        original.localIndexes(),
                        changed.localIndexes().stream().filter(Index::isUnique).toList(),
                        current.localIndexes(),
                        Index::id),
                current.isFollowed());
    }

    private static <T, K> List<T> removeAdded(
            List<T> original, List<T> changed, List<T> current, Function<T, K> keyFunction) {
        List<K> originalKeys = original.stream().map(keyFunction).toList();
        List<K> addedKeys = changed.stream()
                .map(keyFunction)
                .filter(key -> !originalKeys.contains(key))
                .toList();
        return current.stream()
                .filter(element -> !addedKeys.contains(keyFunction.apply(element)))
                .toList();
    }

    /** A relaxed constraint cannot be restored, because rows written meanwhile may violate it. */
    static boolean keepsConstraints(Table original, Table changed) {
        return changed.checks().containsAll(original.checks())
                && changed.foreignKeys().containsAll(original.foreignKeys())
                && Lists.transform(changed.localIndexes(), Index::id)
                        .containsAll(Lists.transform(original.localIndexes(), Index::id))
                && Streams.zip(
                                original.columns().stream(),
                                changed.columns().stream(),
                                (column, changedColumn) -> changedColumn.type().equals(column.type())
                                        && (changedColumn.isNotNull() || !column.isNotNull()))
                        .allMatch(Boolean::booleanValue);
    }

    private static void checkUnaltered(Table expected, Table current) {
        if (!describeDefinition(expected).equals(describeDefinition(current))) {
            throw ChangePreconditions.createStaleBindingError(current);
        }
    }

    /** Omits the revision and the dropped columns, which an earlier undo changes. */
    private static List<Object> describeDefinition(Table table) {
        return List.of(
                table.name(),
                table.getVisibleColumns().stream().map(table.columns()::get).toList(),
                table.primaryKey(),
                table.checks(),
                table.foreignKeys(),
                table.localIndexes());
    }

    /** Returns the relations of {@code before} that {@code after} has altered or dropped. */
    private static Catalog selectOriginals(Catalog before, Catalog after) {
        return before.retainRelations(after.listChangedIds(before));
    }

    /** Lists owned objects before their owners, whose removal would take them along. */
    private static List<CatalogObject> listObjects(Catalog catalog) {
        return ImmutableList.copyOf(
                Iterables.concat(catalog.indexes(), catalog.sequences(), catalog.views(), catalog.tables()));
    }

    static Table restoreTable(Table original, Table current) {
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
                original.localIndexes(),
                original.isFollowed());
    }
}
