package io.lockstep.sql.analyzer;

import com.google.common.collect.Lists;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.CheckConstraint;
import io.lockstep.sql.catalog.ExpressionSource;
import io.lockstep.sql.catalog.RelationKind;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.parser.SqlParser;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.syntax.RelationName;
import io.lockstep.sql.syntax.SourceTerm;
import io.lockstep.sql.syntax.TableAction;
import io.lockstep.sql.syntax.Term;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds the actions of CREATE TABLE and ALTER TABLE. */
final class TableBinder {
    private static final int MAX_COLUMN_COUNT = 1600;

    private final Analysis analysis;
    private final TableDraft draft;
    private final TableConstraints constraints;
    private final List<String> notices = new ArrayList<>();
    private final List<CatalogChange> cascadedDrops = new ArrayList<>();

    /** A constraint may name a column or rely on a primary key that is declared after it. */
    private final List<Runnable> deferredConstraints = new ArrayList<>();

    /** These come last, because they may reference a unique constraint of the same statement. */
    private final List<TableAction.AddForeignKey> foreignKeys = new ArrayList<>();

    TableBinder(Analysis analysis, Table table) {
        this.analysis = analysis;
        draft = new TableDraft(table);
        constraints = new TableConstraints(analysis, draft);
    }

    Command.Ddl bind(List<TableAction> actions) {
        orderActions(actions).forEach(this::applyAction);
        deferredConstraints.forEach(Runnable::run);
        foreignKeys.forEach(constraints::addForeignKey);
        draft.addHiddenKeyIfNew();
        return draft.toCommand(cascadedDrops.stream().distinct().toList(), notices);
    }

    /** PostgreSQL applies the removals of a statement first. It has no RENAME among other actions, whose order matters. */
    private List<TableAction> orderActions(List<TableAction> actions) {
        if (actions.stream().anyMatch(TableAction.RenameColumn.class::isInstance)) {
            return actions;
        }
        Table table = draft.toTable();
        return actions.stream()
                .sorted(Comparator.comparing(action -> !isRemovalFrom(table, action)))
                .toList();
    }

    private static boolean isRemovalFrom(Table table, TableAction action) {
        return switch (action) {
            case TableAction.DropColumn drop -> table.findColumn(drop.column()) >= 0 || drop.ifExists();
            case TableAction.SetDefault set -> set.value() == null && table.findColumn(set.column()) >= 0;
            case TableAction.SetNotNull set -> !set.isNotNull() && table.findColumn(set.column()) >= 0;
            case TableAction.DropConstraint _ -> true;
            default -> false;
        };
    }

    private void applyAction(TableAction action) {
        switch (action) {
            case TableAction.AddColumn add -> addColumn(add);
            case TableAction.DropColumn drop -> dropColumn(drop);
            case TableAction.RenameColumn rename ->
                draft.updateColumn(
                        draft.getColumn(rename.column()),
                        column -> column.withName(requireUnusedName(rename.newName())));
            case TableAction.SetType set ->
                widenType(draft.getColumn(set.column()), analysis.getRelations().resolveType(set.type()));
            case TableAction.SetNotNull set ->
                deferredConstraints.add(() -> constraints.setNotNull(draft.getColumn(set.column()), set.isNotNull()));
            case TableAction.SetDefault set ->
                draft.updateColumn(draft.getColumn(set.column()), column -> setDefault(column, set.value()));
            case TableAction.SetFollowed set -> draft.isFollowed = set.isFollowed();
            case TableAction.AddIdentity add -> addIdentity(add);
            case TableAction.AddPrimaryKey add -> deferredConstraints.addFirst(() -> constraints.addPrimaryKey(add));
            case TableAction.AddUnique add -> deferredConstraints.add(() -> constraints.addUnique(add));
            case TableAction.AddCheck add -> deferredConstraints.add(() -> constraints.addCheck(add));
            case TableAction.AddForeignKey add -> foreignKeys.add(add);
            case TableAction.DropConstraint drop -> {
                if (!constraints.dropConstraint(drop.name())) {
                    skipOrThrow(
                            drop.ifExists(),
                            TableConstraints.createMissingConstraintError(draft.toTable(), drop.name()));
                }
            }
        }
    }

    private void addColumn(TableAction.AddColumn add) {
        if (add.ifNotExists() && draft.toTable().findColumn(add.column()) >= 0) {
            notices.add("column \"" + add.column() + "\" already exists, skipping");
            return;
        }
        if (draft.columns.size() == MAX_COLUMN_COUNT) {
            throw new SqlException(
                    SqlState.TOO_MANY_COLUMNS,
                    "tables can have at most " + MAX_COLUMN_COUNT + " columns, including dropped ones");
        }
        draft.columns.add(TableColumn.of(
                requireUnusedName(add.column()),
                requireStorable(analysis.getRelations().resolveType(add.type())),
                false));
        add.constraints().forEach(this::applyAction);
        TableColumn column = draft.columns.getLast();
        Expression defaultValue = column.defaultValue();
        if (column.identity() != TableColumn.Identity.NONE
                || (defaultValue != null && Expressions.isVolatile(defaultValue))) {
            draft.addRowCheck(
                    UnaryOperator.identity(),
                    SqlException.unsupported("adding a column with a volatile default to a table with rows")
                            .withHint("Add the column, then set its default and update the rows.")
                            .error());
        } else if (defaultValue != null && draft.keepsStoredRows()) {
            Object missingValue =
                    ExpressionCompiler.compile(defaultValue).evaluate(new Object[0], analysis.getSession());
            draft.updateColumn(draft.columns.size() - 1, added -> added.withMissingValue(missingValue));
        }
    }

    static SqlType requireStorable(SqlType type) {
        SqlType element = type.elementType();
        if (element.isUnknown()
                || element.is(TypeKind.VOID)
                || (element.isObjectIdentifier() && !element.is(TypeKind.OID))) {
            throw SqlException.unsupported("a column of type " + type);
        }
        return type.withoutEnumValues();
    }

    private void dropColumn(TableAction.DropColumn drop) {
        if (drop.ifExists() && draft.toTable().findColumn(drop.column()) < 0) {
            notices.add("column \"" + drop.column() + "\" does not exist, skipping");
            return;
        }
        int ordinal = draft.getColumn(drop.column());
        if (draft.primaryKey.contains(ordinal)) {
            throw SqlException.unsupported("dropping a column of the primary key");
        }
        if (drop.isCascade()) {
            for (View view : findViewsOfColumn(ordinal)) {
                cascadedDrops.add(new CatalogChange.Drop(view.id()));
                notices.add("drop cascades to " + view.describe());
            }
        }
        draft.updateColumn(ordinal, TableColumn::markDropped);
        draft.checks.removeIf(
                check -> Expressions.getReferencedColumns(check.condition()).get(ordinal));
        draft.foreignKeys.removeIf(key -> key.columns().contains(ordinal));
        draft.localIndexes.removeIf(index -> index.getColumns().contains(ordinal));
    }

    /** Changes a type in the cases that leave every stored value valid as it is. */
    private void widenType(int ordinal, SqlType type) {
        SqlType current = draft.columns.get(ordinal).type();
        boolean isWiderInteger = current.isInteger() && type.isInteger() && type.length() >= current.length();
        boolean isText = Stream.of(current, type).allMatch(text -> text.is(TypeKind.TEXT) || text.is(TypeKind.VARCHAR));
        boolean isWiderNumeric = current.is(TypeKind.NUMERIC)
                && type.is(TypeKind.NUMERIC)
                && (type.typmod() < 0 || type.scale() == current.scale());
        boolean isLooserModifier = type.typmod() < 0 || (current.typmod() >= 0 && type.typmod() >= current.typmod());
        if (isText && !isLooserModifier) {
            requireLength(ordinal, type);
        } else if (!type.equals(current) && !((isWiderInteger || isText || isWiderNumeric) && isLooserModifier)) {
            throw SqlException.unsupported("changing a column's type from " + current + " to " + type)
                    .withHint("Add a new column, fill it with UPDATE, and drop the old one.");
        }

        TableColumn widened = draft.columns.get(ordinal).withType(type);
        Expression defaultValue = widened.defaultValue();
        while (defaultValue instanceof Expression.Cast cast && !cast.isExplicit()) {
            defaultValue = cast.operand();
        }
        draft.columns.set(
                ordinal,
                defaultValue == null
                        ? widened
                        : widened.withDefault(convertDefault(defaultValue, widened), widened.identity()));
        if (isWiderInteger) {
            deferredConstraints.add(this::widenChecks);
        }
    }

    private void widenChecks() {
        Catalog catalog = analysis.getCatalog();
        TableRebinder rebinder = new TableRebinder(catalog, catalog.featureVersion(), new TimeZoneSearch());
        Table table = draft.toTable();
        draft.checks.replaceAll(check -> {
            CheckConstraint widened = rebinder.widenCheck(table, check);
            if (!widened.equals(check) && TableRebinder.dependsOnIntegerWidth(check)) {
                constraints.checkStoredRows(widened);
            }
            return widened;
        });
    }

    /** Unlike in PostgreSQL, a value that is too long only by trailing spaces fails too, since no row is rewritten. */
    private void requireLength(int ordinal, SqlType type) {
        Expression value =
                new Expression.Column(ordinal, draft.columns.get(ordinal).type());
        Expression isTooLong =
                analysis.getFactory().createOperator("<>", new Expression.Cast(value, type, true), value);
        draft.addRowCheck(
                rows -> new Plan.Filter(rows, isTooLong),
                new SqlError(SqlState.STRING_DATA_RIGHT_TRUNCATION, "value too long for type " + type));
    }

    /** As in PostgreSQL, the column's length or scale applies when the default is used. */
    private Expression convertDefault(Expression value, TableColumn column) {
        SqlType type = column.type();
        return type.typmod() < 0
                ? WriteTarget.coerceToColumn(analysis, value, column)
                : new Expression.Cast(
                        WriteTarget.coerceToColumn(analysis, value, column.withType(type.withoutTypmod())),
                        type,
                        false);
    }

    private List<View> findViewsOfColumn(int ordinal) {
        int tableId = draft.toTable().id();
        List<View> readers = analysis.getCatalog().listDependents(tableId, View.class).stream()
                .filter(view -> Plans.getScans(view.plan()).stream()
                        .anyMatch(scan -> scan instanceof Plan.TableScan tableScan
                                && tableScan.table().id() == tableId
                                && scan.columns().contains(ordinal)))
                .toList();
        return Stream.concat(
                        readers.stream(),
                        analysis.getCatalog().listDerivedViews(Lists.transform(readers, View::id)).stream())
                .distinct()
                .toList();
    }

    private TableColumn setDefault(TableColumn column, @Nullable SourceTerm value) {
        if (column.identity() == TableColumn.Identity.ALWAYS || column.identity() == TableColumn.Identity.BY_DEFAULT) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "column \"" + column.name() + "\" is an identity column");
        }
        if (value == null) {
            return column.withDefault(null, TableColumn.Identity.NONE);
        }
        TableColumn updated = column.withDefault(bindDefault(value.term(), column), TableColumn.Identity.NONE);
        Map<Integer, String> relationNames = new TreeMap<>();
        for (int id : updated.getReferencedRelationIds()) {
            CatalogObject relation = analysis.getCatalog().findRelation(id);
            if (relation != null) {
                relationNames.put(id, relation.name());
            }
        }
        return updated.withDefaultSource(new ExpressionSource(value.sql(), draft.name, Map.of(), relationNames));
    }

    Expression bindDefault(Term term, TableColumn column) {
        Expression value = new TermBinder(
                        analysis,
                        Scope.EMPTY.withFields(WriteTarget.createFields(draft.toTable(), draft.name, 0)),
                        "DEFAULT expressions")
                .bind(term);
        if (Expressions.containsSubquery(value)
                || !Expressions.getReferencedColumns(value).isEmpty()) {
            throw SqlException.unsupported("a subquery or column reference in a DEFAULT expression");
        }
        if (Expressions.anyMatch(convertDefault(value, column), KeyTypes::parsesEnum)) {
            throw SqlException.unsupported("a cast from text to an enum in a DEFAULT expression");
        }
        // A sequence is stored by id, so that the default survives its renaming and prevents its removal.
        return Expressions.rewrite(
                convertDefault(value, column),
                node -> node instanceof Expression.Cast cast
                                && cast.type().is(TypeKind.REGCLASS)
                                && cast.operand() instanceof Expression.Literal(String name, SqlType _)
                        ? new Expression.Literal(
                                (long) analysis.getRelations()
                                        .getRelation(SqlParser.parseRelationName(name), RelationKind.values())
                                        .id(),
                                SqlType.REGCLASS)
                        : node);
    }

    private void addIdentity(TableAction.AddIdentity add) {
        int ordinal = draft.getColumn(add.column());
        TableColumn column = draft.columns.get(ordinal);
        if (column.identity() != TableColumn.Identity.NONE
                || column.defaultValue() != null
                || analysis.getCatalog().findOwnedSequence(draft.toTable().id(), ordinal) != null) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "column \"" + column.name() + "\" already has a default, an identity or a sequence");
        }
        RelationName declaredName = add.options().name();
        draft.newSequences.add(DdlBinder.createSequence(
                declaredName == null
                        ? constraints.generateName(List.of(ordinal), "seq")
                        : analysis.getRelations().getNewSiblingName(draft.name, declaredName),
                add.options(),
                column.type(),
                ordinal));
        draft.columns.set(ordinal, column.withDefault(null, add.identity()));
        deferredConstraints.add(() -> constraints.setNotNull(ordinal, true));
    }

    private String requireUnusedName(String columnName) {
        if (draft.toTable().findColumn(columnName) >= 0) {
            throw new SqlException(
                    SqlState.DUPLICATE_COLUMN,
                    "column \"%s\" of relation \"%s\" already exists".formatted(columnName, draft.name));
        }
        return columnName;
    }

    private void skipOrThrow(boolean isSkippable, SqlException error) {
        if (!isSkippable) {
            throw error;
        }
        notices.add(error.error().message() + ", skipping");
    }
}
