package io.lockstep.sql.analyzer;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.RelationKind;
import io.lockstep.sql.catalog.Sequence;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.syntax.DdlSyntax;
import io.lockstep.sql.syntax.RelationName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Binds DROP and TRUNCATE, following dependencies for CASCADE. */
final class DropBinder {
    private final Catalog catalog;
    private final RelationResolver relations;
    private final List<String> notices = new ArrayList<>();
    private final Set<Integer> droppedIds = new LinkedHashSet<>();
    private final Map<Integer, TableDraft> alteredTables = new LinkedHashMap<>();

    DropBinder(Analysis analysis) {
        catalog = analysis.getCatalog();
        relations = analysis.getRelations();
    }

    Command.Ddl bindDrop(DdlSyntax.Drop drop) {
        for (RelationName name : drop.names()) {
            if (drop.ifExists() && relations.findRelation(name) == null) {
                notices.add(drop.kind() + " \"" + name + "\" does not exist, skipping");
            } else if (drop.kind() == RelationKind.INDEX && relations.findRelation(name) == null) {
                throw new SqlException(SqlState.UNDEFINED_OBJECT, "index \"" + name + "\" does not exist");
            } else {
                dropRelation(relations.getRelation(name, drop.kind()));
            }
        }
        return finishDrop(drop.isCascade());
    }

    void addNotice(String notice) {
        notices.add(notice);
    }

    /** Returns the command for the calls of {@link #dropRelation}. */
    Command.Ddl finishDrop(boolean isCascade) {
        if (isCascade) {
            dropDependents();
        }
        return createCommand(Stream.concat(
                        alteredTables.values().stream().map(TableDraft::toChange),
                        droppedIds.stream().flatMap(id -> prependRevisionCheck(id, new CatalogChange.Drop(id))))
                .toList());
    }

    void dropRelation(CatalogObject relation) {
        if ((relation instanceof Index index && index.isConstraint())
                || (relation instanceof Sequence sequence
                        && sequence.ownerTableId() != 0
                        && catalog.getTable(sequence.ownerTableId())
                                        .columns()
                                        .get(sequence.ownerColumn())
                                        .identity()
                                != TableColumn.Identity.NONE)) {
            throw new SqlException(
                            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                            "cannot drop %s %s because a constraint or column requires it"
                                    .formatted(RelationKind.of(relation), relation.name()))
                    .withHint("Drop that constraint or column instead.");
        }
        if (relation instanceof Index index && catalog.findIndex(index.id()) == null) {
            getDraft(index.relationId()).localIndexes.remove(index);
        } else {
            droppedIds.add(relation.id());
        }
    }

    private void dropDependents() {
        for (View view : catalog.listDerivedViews(droppedIds)) {
            if (droppedIds.add(view.id())) {
                notices.add("drop cascades to " + view.describe());
            }
        }
        droppedIds.stream()
                .flatMap(id -> catalog.listDependents(id, Table.class).stream())
                .filter(table -> !droppedIds.contains(table.id()))
                .distinct()
                .forEach(this::dropReferences);
    }

    private void dropReferences(Table table) {
        for (ForeignKey key : table.foreignKeys()) {
            if (droppedIds.contains(key.parentTableId())) {
                getDraft(table.id()).foreignKeys.remove(key);
                notices.add("drop cascades to constraint " + key.name() + " on table " + table.name());
            }
        }
        for (int ordinal : table.getVisibleColumns()) {
            TableColumn column = table.columns().get(ordinal);
            if (column.type().enumType() != null
                    && droppedIds.contains(column.type().enumType().id())) {
                throw SqlException.unsupported("a DROP that cascades to column \"" + column.name() + "\" of table \""
                                + table.name() + "\"")
                        .withHint("Drop the column first.");
            }
            if (column.getReferencedRelationIds().stream().anyMatch(droppedIds::contains)) {
                getDraft(table.id()).columns.set(ordinal, column.withDefault(null, TableColumn.Identity.NONE));
                notices.add("drop cascades to default value for column " + column.name() + " of table " + table.name());
            }
        }
    }

    Command.Ddl bindTruncate(DdlSyntax.Truncate truncate) {
        List<Integer> tableIds = truncate.names().stream()
                .map(name -> relations.getTable(name).id())
                .distinct()
                .collect(Collectors.toCollection(ArrayList::new));
        for (int i = 0; i < tableIds.size(); i++) {
            Table parent = catalog.getTable(tableIds.get(i));

            for (Table child : catalog.listReferencingTables(parent.id())) {
                if (!tableIds.contains(child.id())) {
                    if (!truncate.isCascade()) {
                        throw new SqlException(
                                        SqlState.FEATURE_NOT_SUPPORTED,
                                        "cannot truncate table \"%s\", which table \"%s\" references"
                                                .formatted(parent.name(), child.name()))
                                .withHint("Truncate both at the same time, or use TRUNCATE ... CASCADE.");
                    }
                    tableIds.add(child.id());
                    notices.add("truncate cascades to table \"" + child.name() + "\"");
                }
            }
        }
        List<CatalogChange> changes = new ArrayList<>();
        for (int id : tableIds) {
            prependRevisionCheck(id, new CatalogChange.TruncateTable(id, CatalogObject.UNASSIGNED_ID))
                    .forEach(changes::add);
            if (truncate.restartsIdentity()) {
                catalog.listDependents(id, Sequence.class)
                        .forEach(sequence -> changes.add(new CatalogChange.RestartSequence(sequence.id())));
            }
        }
        return createCommand(changes);
    }

    /**
     * If {@code relationId} is a table, precedes {@code change} with an alteration that only checks and raises its revision.
     * So the change fails after another session's rename, and an ALTER TABLE that has checked the old rows fails after it.
     */
    private Stream<CatalogChange> prependRevisionCheck(int relationId, CatalogChange change) {
        Table table = catalog.findTable(relationId);
        return table == null ? Stream.of(change) : Stream.of(new CatalogChange.AlterTable(table, List.of()), change);
    }

    private TableDraft getDraft(int tableId) {
        return alteredTables.computeIfAbsent(tableId, id -> new TableDraft(catalog.getTable(id)));
    }

    private Command.Ddl createCommand(List<CatalogChange> changes) {
        return new Command.Ddl(
                changes.isEmpty() ? null : changes.size() == 1 ? changes.getFirst() : new CatalogChange.Batch(changes),
                notices,
                List.of());
    }
}
