package io.lockstep.sql.analyzer;

import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.CatalogUndo;
import io.lockstep.sql.catalog.CheckConstraint;
import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Sequence;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Optimizer;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A table's definition while one statement edits it, and what the edit requires of the existing rows. */
final class TableDraft {
    final List<TableColumn> columns;
    final List<CheckConstraint> checks;
    final List<ForeignKey> foreignKeys;
    final List<Index> localIndexes;
    final List<Sequence> newSequences = new ArrayList<>();
    String name;
    String primaryKeyName;
    List<Integer> primaryKey;
    boolean isFollowed;

    private final Table original;
    private final List<Command.RowCheck> rowChecks = new ArrayList<>();

    TableDraft(Table original) {
        this.original = original;
        columns = new ArrayList<>(original.columns());
        checks = new ArrayList<>(original.checks());
        foreignKeys = new ArrayList<>(original.foreignKeys());
        localIndexes = new ArrayList<>(original.localIndexes());
        name = original.name();
        primaryKeyName = original.primaryKeyName();
        primaryKey = original.primaryKey();
        isFollowed = original.isFollowed();
    }

    Table toTable() {
        return toTable(original.revision());
    }

    private Table toTable(int revision) {
        return new Table(
                original.id(),
                original.storageId(),
                revision,
                name,
                List.copyOf(columns),
                primaryKeyName,
                primaryKey,
                List.copyOf(checks),
                List.copyOf(foreignKeys),
                List.copyOf(localIndexes),
                isFollowed);
    }

    CatalogChange toChange() {
        return original.id() == CatalogObject.UNASSIGNED_ID
                ? new CatalogChange.CreateTable(toTable(), newSequences)
                : new CatalogChange.AlterTable(toTable(), newSequences);
    }

    /** Returns the command that applies {@code precedingChanges} and this edit in one catalog version. */
    Command.Ddl toCommand(List<CatalogChange> precedingChanges, List<String> notices) {
        CatalogChange change = precedingChanges.isEmpty()
                ? toChange()
                : new CatalogChange.Batch(Stream.concat(precedingChanges.stream(), Stream.of(toChange()))
                        .toList());
        if (!rowChecks.isEmpty() && !toTable().getVisibleColumns().containsAll(original.getVisibleColumns())) {
            throw SqlException.unsupported("dropping a column and adding a constraint in one statement")
                    .withHint("Use two ALTER TABLE statements.");
        }
        return new Command.Ddl(change, notices, List.copyOf(rowChecks));
    }

    int getColumn(String columnName) {
        return RelationResolver.getColumn(toTable(), columnName);
    }

    void updateColumn(int ordinal, UnaryOperator<TableColumn> update) {
        columns.set(ordinal, update.apply(columns.get(ordinal)));
    }

    /** A table that gains a primary key gets its rows inserted again, which checks them. */
    boolean keepsStoredRows() {
        return original.hasPrimaryKey() && !CatalogUndo.gainsPrimaryKey(original, toTable());
    }

    void addHiddenKeyIfNew() {
        if (primaryKey.isEmpty() && original.id() == CatalogObject.UNASSIGNED_ID) {
            primaryKey = List.of(columns.size());
            columns.add(TableColumn.of("", SqlType.UUID, false).markDropped());
        }
    }

    /** The column stays as a dropped one only if later columns depend on its ordinal. */
    void removeHiddenKey() {
        if (primaryKey.equals(List.of(columns.size() - 1))) {
            columns.removeLast();
        }
        primaryKey = List.of();
        rowChecks.clear();
    }

    /** Makes the statement fail with {@code error} if {@code violationFinder}'s query over the existing rows has a row. */
    void addRowCheck(UnaryOperator<Plan> violationFinder, SqlError error) {
        if (keepsStoredRows()) {
            Plan scan = Plans.scanTable(original);
            List<Expression> row = new ArrayList<>(Plans.getColumnReferences(scan));
            columns.stream()
                    .skip(row.size())
                    .forEach(added -> row.add(new Expression.Literal(added.missingValue(), added.type())));
            Plan violations =
                    new Plan.Project(violationFinder.apply(new Plan.Project(scan, row)), List.of(Expressions.TRUE));
            rowChecks.add(new Command.RowCheck(
                    Optimizer.optimize(new Plan.Limit(violations, new Expression.Literal(1L, SqlType.BIGINT), null)),
                    error.withTable(name)));
        }
    }
}
