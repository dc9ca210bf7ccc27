package io.lockstep.sql.catalog;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A view, check or default that an upgrade could not bind. Each use of it fails with {@code message}. */
public record InvalidDefinition(String relationName, Kind kind, String name, String message) {
    private static final String FAILING_FUNCTION = "lockstep.raise_invalid_definition(text)";

    /** What {@code name} identifies: the view, a constraint, or the column with the default. */
    public enum Kind {
        VIEW,
        CHECK,
        DEFAULT
    }

    public static List<InvalidDefinition> listAll(Catalog catalog) {
        List<InvalidDefinition> definitions = new ArrayList<>();
        for (Table table : catalog.tables()) {
            table.checks()
                    .forEach(check -> findMessage(check.condition())
                            .ifPresent(message -> definitions.add(
                                    new InvalidDefinition(table.name(), Kind.CHECK, check.name(), message))));
            table.columns()
                    .forEach(column -> findMessage(column.defaultValue())
                            .ifPresent(message -> definitions.add(
                                    new InvalidDefinition(table.name(), Kind.DEFAULT, column.name(), message))));
        }
        for (View view : catalog.views()) {
            String message = view.bindingError();
            if (message != null) {
                definitions.add(new InvalidDefinition(view.name(), Kind.VIEW, view.name(), message));
            }
        }
        return definitions;
    }

    /** Returns the expression that replaces an invalid check or default. */
    public static Expression createFailingExpression(String message, SqlType type) {
        Expression call = new Expression.Call(
                FAILING_FUNCTION, List.of(new Expression.Literal(message, SqlType.TEXT)), SqlType.TEXT);
        return new Expression.Cast(call, type, /* isExplicit= */ true);
    }

    /** Returns the message of a result of {@link #createFailingExpression}. */
    public static Optional<String> findMessage(@Nullable Expression expression) {
        return expression instanceof Expression.Cast(Expression.Call call, SqlType _, boolean _)
                        && call.function().equals(FAILING_FUNCTION)
                        && call.arguments().getFirst() instanceof Expression.Literal(String message, SqlType _)
                ? Optional.of(message)
                : Optional.empty();
    }
}
