package io.lockstep.sql.analyzer;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.CheckConstraint;
import io.lockstep.sql.catalog.ExpressionSource;
import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Namespace;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.AggregateFunction;
import io.lockstep.sql.function.CastRules;
import io.lockstep.sql.plan.AggregateCall;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.syntax.RelationName;
import io.lockstep.sql.syntax.TableAction;
import io.lockstep.sql.syntax.Term;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Adds constraints and local indexes to a {@link TableDraft}, and removes them. */
final class TableConstraints {
    private final Analysis analysis;
    private final TableDraft draft;

    TableConstraints(Analysis analysis, TableDraft draft) {
        this.analysis = analysis;
        this.draft = draft;
    }

    void setNotNull(int ordinal, boolean isNotNull) {
        TableColumn column = draft.columns.get(ordinal);
        if (!isNotNull && (draft.primaryKey.contains(ordinal) || column.identity() != TableColumn.Identity.NONE)) {
            throw new SqlException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "column \"" + column.name() + "\" is in a primary key or is an identity column");
        }
        if (isNotNull && !column.isNotNull()) {
            draft.addRowCheck(
                    rows -> new Plan.Filter(rows, new Expression.IsNull(new Expression.Column(ordinal, column.type()))),
                    new SqlError(
                            SqlState.NOT_NULL_VIOLATION,
                            "column \"%s\" of relation \"%s\" contains null values"
                                    .formatted(column.name(), draft.name)));
        }
        draft.columns.set(ordinal, column.withNotNull(isNotNull));
    }

    void addPrimaryKey(TableAction.AddPrimaryKey add) {
        if (draft.toTable().hasDeclaredKey()) {
            throw new SqlException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "multiple primary keys for table \"" + draft.name + "\" are not allowed");
        }
        draft.removeHiddenKey();
        draft.primaryKeyName = chooseName(add.name(), List.of(), "pkey");
        draft.primaryKey = RelationResolver.getColumns(draft.toTable(), add.columns());
        KeyTypes.requireCanonical(new Plan.TableScan(draft.toTable(), draft.primaryKey).types(), "a primary key");
        draft.primaryKey.forEach(ordinal -> setNotNull(ordinal, true));
    }

    void addUnique(TableAction.AddUnique add) {
        List<Integer> columns = RelationResolver.getColumns(draft.toTable(), add.columns());
        KeyTypes.requireCanonical(new Plan.TableScan(draft.toTable(), columns).types(), "a unique constraint");
        if (add.name() != null
                || add.deferral() != ForeignKey.Deferral.NOT_DEFERRABLE
                || !columns.equals(draft.primaryKey)) {
            addLocalIndex(new Index(
                    CatalogObject.UNASSIGNED_ID,
                    chooseName(add.name(), columns, "key"),
                    draft.toTable().id(),
                    columns.stream().map(SortKey::ascending).toList(),
                    true,
                    true,
                    List.of(),
                    null,
                    add.deferral()));
        }
    }

    void addLocalIndex(Index index) {
        draft.localIndexes.add(index);
        // The build of a global index finds its duplicates.
        if (index.isUnique() && !draft.toTable().isGlobal(index)) {
            draft.addRowCheck(
                    rows -> findDuplicates(selectNonNull(rows, index.getColumns())), index.createDuplicatesError());
        }
    }

    static Expression bindCheck(Analysis analysis, Table table, Term term) {
        Scope scope = Scope.EMPTY.withFields(WriteTarget.createFields(
                table, analysis.getRelations().getNamespace().getLocalName(table.name()), 0));
        Expression condition = new TermBinder(analysis, scope, "check constraints").bindCondition(term);
        if (Expressions.containsSubquery(condition)
                || !Expressions.isDeterministic(condition)
                || Expressions.anyMatch(condition, KeyTypes::parsesEnum)) {
            throw SqlException.unsupported("a subquery or a function that is not immutable in a check constraint");
        }
        return condition;
    }

    void addCheck(TableAction.AddCheck add) {
        Expression condition =
                bindCheck(analysis, draft.toTable(), add.condition().term());
        List<Integer> columns =
                Expressions.getReferencedColumns(condition).stream().boxed().toList();
        String name = chooseName(add.name(), columns.size() == 1 ? columns : List.of(), "check");
        Map<Integer, String> columnNames =
                Maps.toMap(columns, ordinal -> draft.columns.get(ordinal).name());
        draft.checks.add(new CheckConstraint(
                name, condition, new ExpressionSource(add.condition().sql(), draft.name, columnNames, Map.of())));
        checkStoredRows(draft.checks.getLast());
    }

    void checkStoredRows(CheckConstraint check) {
        String name = check.name();
        draft.addRowCheck(
                rows -> new Plan.Filter(rows, new Expression.Not(check.condition())),
                new SqlError(
                                SqlState.CHECK_VIOLATION,
                                "check constraint \"%s\" of relation \"%s\" is violated by some row"
                                        .formatted(name, draft.name))
                        .withConstraint(name));
    }

    void addForeignKey(TableAction.AddForeignKey add) {
        Table child = draft.toTable();
        boolean isNewSelfReference = !draft.keepsStoredRows() && namesDraft(add.parent());
        Table parent = isNewSelfReference ? child : analysis.getRelations().getTable(add.parent());
        List<Integer> childColumns = RelationResolver.getColumns(child, add.columns());
        List<Integer> parentColumns = add.parentColumns().isEmpty()
                ? parent.primaryKey()
                : RelationResolver.getColumns(parent, add.parentColumns());
        boolean isPrimaryKey = ImmutableSet.copyOf(parentColumns).equals(ImmutableSet.copyOf(parent.primaryKey()));
        if (!parent.hasDeclaredKey()) {
            throw new SqlException(
                    SqlState.INVALID_FOREIGN_KEY, "the referenced table \"" + parent.name() + "\" has no primary key");
        }
        if (childColumns.size() != parentColumns.size()
                || (!isPrimaryKey && parent.findReferableIndex(parentColumns) == null)) {
            boolean isDeferrable = parent.localIndexes().stream()
                    .anyMatch(index -> index.isDeferrable()
                            && ImmutableSet.copyOf(index.getColumns()).equals(ImmutableSet.copyOf(parentColumns)));
            throw new SqlException(
                    isDeferrable ? SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE : SqlState.INVALID_FOREIGN_KEY,
                    "the columns of a foreign key must match the primary key, or a unique constraint that is not deferrable, of the referenced table \""
                            + parent.name() + "\"");
        }
        String name = chooseName(add.name(), childColumns, "fkey");
        List<Integer> keyColumns = isPrimaryKey ? parent.primaryKey() : parentColumns;
        List<Integer> columns = keyColumns.stream()
                .map(column -> childColumns.get(parentColumns.indexOf(column)))
                .toList();
        Plan parentKeys = new Plan.TableScan(parent, keyColumns);
        for (int i = 0; i < columns.size(); i++) {
            SqlType childType = child.columns().get(columns.get(i)).type().withoutTypmod();
            SqlType parentType = parentKeys.types().get(i).withoutTypmod();
            if (!CastRules.isIdentity(childType, parentType) && !CastRules.isIdentity(parentType, childType)) {
                throw new SqlException(
                        SqlState.DATATYPE_MISMATCH,
                        "foreign key constraint \"%s\" cannot be implemented: types %s and %s are incompatible"
                                .formatted(name, childType, parentType));
            }
        }
        ForeignKey key = new ForeignKey(
                name,
                columns,
                parent.id(),
                add.onDelete(),
                add.onUpdate(),
                add.deferral(),
                isPrimaryKey ? List.of() : keyColumns);
        draft.foreignKeys.add(key);
        draft.addRowCheck(
                rows -> findOrphans(trimColumns(selectNonNull(rows, columns), key, child, parent), parentKeys),
                new SqlError(
                                SqlState.FOREIGN_KEY_VIOLATION,
                                "a row of table \"%s\" violates foreign key constraint \"%s\""
                                        .formatted(draft.name, name))
                        .withConstraint(name));
    }

    private boolean namesDraft(RelationName name) {
        Namespace namespace = analysis.getRelations().getNamespace();
        String schema = namespace.getSchemaName(draft.name);
        return name.name().equals(namespace.getLocalName(draft.name))
                && (name.schema() == null
                        ? namespace.searchPath().contains(schema)
                        : name.schema().equals(schema));
    }

    /** Returns whether the constraint existed. */
    boolean dropConstraint(String localName) {
        String name = toStoredName(localName);
        if (draft.toTable().hasDeclaredKey() && name.equals(draft.primaryKeyName)) {
            throw SqlException.unsupported("dropping a primary key")
                    .withHint("Rows are sharded and stored by it. Copy them to a new table instead.");
        }
        return draft.checks.removeIf(check -> check.name().equals(name))
                || draft.foreignKeys.removeIf(key -> key.name().equals(name))
                || draft.localIndexes.removeIf(
                        index -> index.isConstraint() && index.name().equals(name));
    }

    static SqlException createMissingConstraintError(Table table, String name) {
        return new SqlException(
                SqlState.UNDEFINED_OBJECT,
                "constraint \"%s\" of relation \"%s\" does not exist".formatted(name, table.name()));
    }

    private String chooseName(@Nullable String declaredName, List<Integer> columns, String suffix) {
        if (declaredName != null && hasConstraint(toStoredName(declaredName))) {
            throw new SqlException(
                    SqlState.DUPLICATE_OBJECT,
                    "constraint \"%s\" for relation \"%s\" already exists".formatted(declaredName, draft.name));
        }
        return declaredName != null ? toStoredName(declaredName) : generateName(columns, suffix);
    }

    String generateName(List<Integer> columns, String suffix) {
        return DdlBinder.generateName(
                analysis.getRelations().getNamespace().getLocalName(draft.name),
                Lists.transform(columns, ordinal -> draft.columns.get(ordinal).name()),
                suffix,
                this::toStoredName,
                name -> hasConstraint(name) || analysis.getCatalog().findRelation(name) != null);
    }

    private String toStoredName(String localName) {
        return analysis.getRelations().getNamespace().toSiblingName(draft.name, localName);
    }

    private boolean hasConstraint(String name) {
        return draft.toTable().listConstraintNames().contains(name);
    }

    private static Plan selectNonNull(Plan rows, List<Integer> columns) {
        List<Expression> values =
                columns.stream().map(Plans.getColumnReferences(rows)::get).toList();
        return new Plan.Project(
                Plans.addFilter(
                        rows, Lists.transform(values, value -> new Expression.Not(new Expression.IsNull(value)))),
                values);
    }

    private static Plan findDuplicates(Plan keys) {
        AggregateCall count = new AggregateCall(
                AggregateFunction.COUNT, List.of(), false, Expressions.TRUE, List.of(), SqlType.BIGINT);
        Plan counts = new Plan.Aggregate(keys, Plans.getColumnReferences(keys), List.of(count));
        return new Plan.Filter(
                counts,
                new Expression.Comparison(
                        ComparisonOperator.GREATER,
                        Plans.getColumnReferences(counts).getLast(),
                        new Expression.Literal(1L, SqlType.BIGINT)));
    }

    static Plan trimColumns(Plan childKeys, ForeignKey key, Table child, Table parent) {
        List<Expression> values = trimValues(Plans.getColumnReferences(childKeys), key, child, parent);
        return values.equals(Plans.getColumnReferences(childKeys)) ? childKeys : new Plan.Project(childKeys, values);
    }

    /** Returns the {@code columns} of {@code key} in the form in which its parent stores them. */
    static List<Expression> trimValues(List<Expression> columns, ForeignKey key, Table child, Table parent) {
        List<Expression> values = new ArrayList<>();
        for (Expression column : columns) {
            values.add(
                    key.ignoresTrailingSpaces(values.size(), child, parent)
                            ? new Expression.Cast(column, SqlType.BPCHAR, false)
                            : column);
        }
        return values;
    }

    static Plan findOrphans(Plan childKeys, Plan parentKeys) {
        Plan joined = new Plan.Join(
                Plan.JoinKind.LEFT,
                childKeys,
                parentKeys,
                Plans.getColumnReferences(childKeys),
                Plans.getColumnReferences(parentKeys),
                Expressions.TRUE);
        return new Plan.Filter(
                joined, new Expression.IsNull(Plans.getColumnReferences(joined).getLast()));
    }
}
