package io.lockstep.sql.analyzer;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.syntax.QuerySyntax;
import io.lockstep.sql.syntax.SelectItem;
import io.lockstep.sql.syntax.Term;
import io.lockstep.sql.type.EnumReference;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.IntFunction;

/** A bound SELECT or RETURNING list, with stars expanded. */
record SelectList(List<Expression> values, List<ResultColumn> columns) {
    private static final int MAX_COLUMN_COUNT = 1664;

    /** {@code unknownTypes} gives, by output index, the type that an untyped literal or parameter takes. */
    static SelectList bind(List<SelectItem> items, Scope scope, TermBinder terms, IntFunction<SqlType> unknownTypes) {
        List<Expression> values = new ArrayList<>();
        List<ResultColumn> columns = new ArrayList<>();
        for (SelectItem item : items) {
            if (item.term() instanceof Term.Star star) {
                for (Scope.Field field : scope.expandStar(star.qualifier())) {
                    values.add(field.value());
                    columns.add(field.column());
                }
            } else {
                Expression value = terms.bindAs(item.term(), unknownTypes.apply(values.size()));
                String name = item.alias() != null
                        ? item.alias()
                        : findName(item.term()).orElseGet(() -> getFallbackName(item.term()));
                ResultColumn origin = item.term() instanceof Term.ColumnName column
                        ? scope.resolveColumn(column).column()
                        : ResultColumn.of(name, value.type());
                values.add(value);
                columns.add(new ResultColumn(name, value.type(), origin.relationId(), origin.attributeNumber()));
            }
            if (values.size() > MAX_COLUMN_COUNT) {
                throw new SqlException(
                        SqlState.TOO_MANY_COLUMNS, "target lists can have at most " + MAX_COLUMN_COUNT + " entries");
            }
        }
        return new SelectList(values, columns);
    }

    static Optional<String> findName(Term term) {
        return switch (term) {
            case Term.ColumnName column -> Optional.of(column.name());
            case Term.FieldAccess access -> Optional.of(access.name());
            case Term.Call call -> Optional.of(call.getUnqualifiedName());
            case Term.WindowCall window -> findName(window.call());
            case Term.Cast cast -> findName(cast.operand());
            case Term.Case node -> Optional.ofNullable(node.otherwise()).flatMap(SelectList::findName);
            case Term.Infix infix when infix.symbol().equals("[]") -> findName(infix.left());
            case Term.ArrayValue _ -> Optional.of("array");
            case Term.Subquery subquery ->
                subquery.kind() == Expression.SubqueryKind.SCALAR
                        ? findFirstName(subquery.query())
                        : Optional.of(subquery.kind().name().toLowerCase(Locale.ROOT));
            default -> Optional.empty();
        };
    }

    private static Optional<String> findFirstName(QuerySyntax query) {
        return switch (query) {
            case QuerySyntax.Select select ->
                Optional.ofNullable(select.items().getFirst().alias())
                        .or(() -> findName(select.items().getFirst().term()));
            case QuerySyntax.ValuesList _ -> Optional.of("column1");
            case QuerySyntax.SetOperation operation -> findFirstName(operation.left());
            case QuerySyntax.Ordered ordered -> findFirstName(ordered.body());
            case QuerySyntax.Limited limited -> findFirstName(limited.body());
            case QuerySyntax.Locking locking -> findFirstName(locking.body());
            case QuerySyntax.With with -> findFirstName(with.body());
        };
    }

    private static String getTypeName(SqlType type) {
        EnumReference enumType = type.enumType();
        return enumType == null
                ? type.kind().catalogName()
                : enumType.name().substring(enumType.name().indexOf('.') + 1);
    }

    private static String getFallbackName(Term term) {
        return term instanceof Term.Cast cast
                ? getTypeName(cast.type())
                : term instanceof Term.Case ? "case" : "?column?";
    }
}
