package io.lockstep.sql.analyzer;

import com.google.common.collect.Lists;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.CheckConstraint;
import io.lockstep.sql.catalog.ExpressionSource;
import io.lockstep.sql.catalog.InvalidDefinition;
import io.lockstep.sql.catalog.Sequence;
import io.lockstep.sql.catalog.SqlSemantics;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.CastContext;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.function.FunctionRegistry;
import io.lockstep.sql.parser.SqlParser;
import io.lockstep.sql.plan.ExpressionPrinter;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds the checks and defaults of a stored table as this release would. */
final class TableRebinder {
    /** The feature version from which stored expressions have the corrections of {@link #correctCast}. */
    private static final int CORRECTED_CASTS_VERSION = 2;

    private final Catalog catalog;
    private final int storedVersion;
    private final TimeZoneSearch timeZones;

    TableRebinder(Catalog catalog, int storedVersion, TimeZoneSearch timeZones) {
        this.storedVersion = storedVersion;
        this.catalog = catalog;
        this.timeZones = timeZones;
    }

    Table rebindTable(Table table) {
        TableDraft draft = new TableDraft(table);
        draft.checks.replaceAll(check -> rebindCheck(table, check));
        // An upgrade reads no rows.
        draft.checks.replaceAll(check -> dependsOnIntegerWidth(check) ? check : widenCheck(table, check));
        draft.columns.replaceAll(column -> rebindDefault(table, column));
        return draft.toTable();
    }

    private CheckConstraint rebindCheck(Table table, CheckConstraint check) {
        Expression condition = rebindExpression(
                "check constraint \"%s\" of table \"%s\"".formatted(check.name(), table.name()),
                table,
                check.condition(),
                check.source(),
                (analysis, source) -> bindCheckText(analysis, table, source, check.condition()));
        return new CheckConstraint(check.name(), condition, check.source());
    }

    /** Makes {@code check} compute in the types to which the integer columns of {@code table} were widened. */
    CheckConstraint widenCheck(Table table, CheckConstraint check) {
        Expression widened = Expressions.rewrite(
                check.condition(),
                node -> node instanceof Expression.Column(int ordinal, SqlType type) && type.isInteger()
                        ? new Expression.Column(
                                ordinal, table.columns().get(ordinal).type())
                        : node);
        if (widened.equals(check.condition())) {
            return check;
        }
        try {
            ExpressionSource source = check.source() != null ? check.source() : recoverSource(table, check.condition());
            return source == null
                    ? check
                    : new CheckConstraint(check.name(), bindCheckLike(table, source, widened), check.source());
        } catch (SqlException _) {
            return check; // A function has no overload for the wider type, or the recovered text is not valid.
        }
    }

    /** Returns a text for a check that was stored without one, or null unless that text binds to the conjuncts of {@code stored}. */
    private @Nullable ExpressionSource recoverSource(Table table, Expression stored) {
        Expression written = Expressions.rewrite(
                stored, node -> node instanceof Expression.Cast cast && !cast.isExplicit() ? cast.operand() : node);
        ExpressionSource source =
                new ExpressionSource(printExpression(table, written), table.name(), Map.of(), Map.of());
        return Expressions.splitConjuncts(bindCheckLike(table, source, stored))
                        .equals(Expressions.splitConjuncts(stored))
                ? source
                : null;
    }

    private Expression bindCheckLike(Table table, ExpressionSource source, Expression stored) {
        return timeZones.bindLike(
                stored,
                context -> bindCheckText(new Analysis(catalog, Map.of(), context, List.of()), table, source, stored),
                List::of);
    }

    private static String printExpression(Table table, Expression expression) {
        return new ExpressionPrinter(Lists.transform(table.columns(), column -> Identifiers.quote(column.name())))
                .print(expression);
    }

    /** Returns whether {@link #widenCheck} could make {@code check} false for a stored row. */
    static boolean dependsOnIntegerWidth(CheckConstraint check) {
        return Expressions.anyMatch(
                check.condition(),
                node -> node instanceof Expression.Call call
                        && Stream.of("<<(", ">>(", "to_hex(").anyMatch(call.function()::startsWith));
    }

    /** Binds with the column types that {@code stored} has, since a wider one can select other casts and operators. */
    private static Expression bindCheckText(
            Analysis analysis, Table table, ExpressionSource source, Expression stored) {
        TableDraft draft = new TableDraft(restoreNames(table, source));
        Expressions.forEachNode(stored, node -> {
            if (node instanceof Expression.Column column) {
                draft.updateColumn(column.index(), current -> current.withType(column.type()));
            }
        });
        return TableConstraints.bindCheck(analysis, draft.toTable(), SqlParser.parseTerm(source.sql()));
    }

    private TableColumn rebindDefault(Table table, TableColumn column) {
        Expression stored = column.defaultValue();
        if (stored == null) {
            return column;
        }
        Expression value = rebindExpression(
                "the default of column \"%s\" of table \"%s\"".formatted(column.name(), table.name()),
                table,
                stored,
                column.defaultSource(),
                (analysis, source) ->
                        new TableBinder(analysis, table).bindDefault(SqlParser.parseTerm(source.sql()), column));
        return column.withDefault(value, column.identity());
    }

    private Expression rebindExpression(
            String description,
            Table table,
            Expression stored,
            @Nullable ExpressionSource source,
            BiFunction<Analysis, ExpressionSource, Expression> binder) {
        if (source == null && InvalidDefinition.findMessage(stored).isPresent()) {
            return stored;
        }
        try {
            Expression rebound = source == null
                    ? Expressions.rewrite(stored, this::rebindNode)
                    : timeZones.bindLike(
                            stored,
                            context -> binder.apply(
                                    new Analysis(restoreRelationNames(source), Map.of(), context, List.of()), source),
                            List::of);
            Expressions.forEachNode(rebound, this::checkConstantArguments);
            return rebound;
        } catch (RuntimeException | StackOverflowError e) {
            String sql = source != null ? source.sql() : printExpression(table, stored);
            return InvalidDefinition.createFailingExpression(
                    CatalogRebinder.describeFailure(description + " (" + sql + ")", e), stored.type());
        }
    }

    private Expression rebindNode(Expression node) {
        Expression resolved = resolveFunction(node);
        return storedVersion < CORRECTED_CASTS_VERSION ? correctCast(resolved) : resolved;
    }

    /** Without its text, an expression keeps its casts and overloads, and gets the current implementations. */
    private Expression resolveFunction(Expression node) {
        if (!(node instanceof Expression.Call call)) {
            return node;
        }
        // Release 0.3.0 appended a revision number to some signatures.
        String signature = call.function().substring(0, call.function().lastIndexOf(')') + 1);
        return new Expression.Call(
                FunctionRegistry.selectRevision(FunctionRegistry.getBySignature(signature), catalog.foldsUnicodeCase())
                        .getSignature(),
                call.arguments(),
                call.type());
    }

    /** A cast has no revisions, so the binder adds its correction around it. A cast of a literal is stored as its result. */
    private Expression correctCast(Expression node) {

        SqlType type = node.type();
        boolean hasCharLength = type.kind() == TypeKind.BPCHAR && type.typmod() >= 0;
        return switch (node) {
            case Expression.Literal literal
            when hasCharLength -> createCast(new Expression.Literal(literal.value(), type.withoutTypmod()), type);
            case Expression.Cast(Expression operand, SqlType _, boolean isExplicit)
            when type.is(TypeKind.NAME) || (isExplicit && (hasCharLength || type.isArray())) ->
                createCast(operand, type);
            default -> node;
        };
    }

    private Expression createCast(Expression operand, SqlType type) {
        return new Analysis(catalog, Map.of(), EvaluationContext.EMPTY, List.of())
                .getFactory()
                .coerce(operand, type, CastContext.EXPLICIT);
    }

    /** Throws if a changed function now refuses a constant argument, such as a pattern, whatever text it is applied to. */
    private void checkConstantArguments(Expression node) {
        List<Expression> arguments = Expressions.getChildren(node);
        if (!SqlSemantics.hasChangedSince(node, storedVersion)
                || !arguments.stream()
                        .allMatch(argument -> argument instanceof Expression.Literal
                                || argument.type().isString())) {
            return;
        }
        Expression call = Expressions.mapChildren(
                node,
                argument -> argument instanceof Expression.Literal
                        ? argument
                        : new Expression.Literal("", argument.type()));
        try {
            var _ = ExpressionCompiler.compile(call).evaluate(new Object[0], EvaluationContext.EMPTY);
        } catch (SqlException e) {
            if (List.of(SqlState.FEATURE_NOT_SUPPORTED, SqlState.INVALID_REGULAR_EXPRESSION)
                    .contains(e.error().sqlState())) {
                throw e;
            }
        }
    }

    private static Table restoreNames(Table table, ExpressionSource source) {
        TableDraft draft = new TableDraft(table);
        draft.name = source.tableName();
        Map<Integer, String> names = source.columnNamesByOrdinal();
        draft.columns.replaceAll(column -> names.containsValue(column.name()) ? column.markDropped() : column);
        names.forEach((ordinal, name) ->
                draft.columns.set(ordinal, table.columns().get(ordinal).withName(name)));
        return draft.toTable();
    }

    /** A default uses only the ids of the relations that it names, so a sequence can stand for each of them. */
    private Catalog restoreRelationNames(ExpressionSource source) {
        List<CatalogObject> relations = new ArrayList<>();
        source.relationNamesById()
                .forEach((id, name) ->
                        relations.add(new Sequence(id, name, SqlType.BIGINT, 1, 1, 1, Long.MAX_VALUE, 0, 0, 1, 0)));
        return catalog.withDefinitions(relations);
    }
}
