package io.lockstep.testing.differential;

import static io.lockstep.testing.differential.ValueType.BOOLEAN;
import static io.lockstep.testing.differential.ValueType.DATE;
import static io.lockstep.testing.differential.ValueType.INTEGER;
import static io.lockstep.testing.differential.ValueType.NUMERIC;
import static io.lockstep.testing.differential.ValueType.TEXT;

import java.util.EnumSet;
import java.util.List;

/** Random expressions over {@code columns} that never raise an error. */
record RandomExpressions(Choices choices, List<TypedSql> columns) {
    private static final int MAX_DEPTH = 2;

    TypedSql drawExpression() {
        TypedSql column = choices.drawElement(columns);
        return choices.drawBoolean(0.65) ? column : new TypedSql(drawOfType(column.type(), 0), column.type());
    }

    String drawPredicate() {
        return drawPredicate(0);
    }

    private String drawPredicate(int depth) {
        TypedSql column = choices.drawElement(columns);
        return switch (choices.drawInt(depth < MAX_DEPTH ? 0 : 2, 7)) {
            case 0 ->
                "(" + drawPredicate(depth + 1) + choices.drawOneOf(" AND ", " OR ", " OR ") + drawPredicate(depth + 1)
                        + ")";
            case 1 -> "(NOT " + drawPredicate(depth + 1) + ")";
            case 2 -> "(" + column.sql() + choices.drawOneOf(" IS NULL)", " IS NOT NULL)", " IS NOT NULL)");
            case 3 ->
                "(" + column.sql() + choices.drawOneOf(" IN (", " NOT IN (")
                        + String.join(
                                ", ", choices.drawList(1, 3, () -> column.type().drawLiteral(choices))) + "))";
            default ->
                "(" + column.sql()
                        + choices.drawOneOf(" = ", " <> ", " <> ", " < ", " <= ", " >= ", " IS DISTINCT FROM ")
                        + drawOfType(column.type(), depth + 1) + ")";
        };
    }

    TypedSql drawAggregate() {
        String filter = choices.drawBoolean(0.2) ? " FILTER (WHERE " + drawPredicate() + ")" : "";
        ValueType numberType = choices.drawOneOf(INTEGER, NUMERIC);
        TypedSql number = new TypedSql(drawOfType(numberType, 1), numberType);
        String summand =
                choices.drawBoolean(0.2) ? "DISTINCT " + number.normalizeScale().sql() : number.sql();
        TypedSql value = drawExpression();
        return switch (choices.drawInt(0, 7)) {
            case 0 -> new TypedSql("count(*)" + filter, INTEGER);
            case 1 -> new TypedSql("count(" + choices.drawOneOf("", "DISTINCT ") + value.sql() + ")" + filter, INTEGER);
            case 2, 3 ->
                new TypedSql(
                        "(sum(" + summand + ")" + filter + ")" + (numberType == INTEGER ? "::bigint" : ""), numberType);
            case 4 -> new TypedSql("avg(" + summand + ")" + filter, NUMERIC);
            case 5 ->
                new TypedSql(choices.drawOneOf("bool_and(", "bool_or(") + drawPredicate() + ")" + filter, BOOLEAN);
            default -> {
                TypedSql ordered = EnumSet.of(BOOLEAN, ValueType.UUID_VALUE, ValueType.BYTEA)
                                .contains(value.type())
                        ? number
                        : value;
                yield new TypedSql(
                        choices.drawOneOf("min(", "max(")
                                + ordered.normalizeScale().sql() + ")" + filter,
                        ordered.type());
            }
        };
    }

    String drawOfType(ValueType type, int depth) {
        if (depth >= MAX_DEPTH || choices.drawBoolean(0.3 + 0.4 * depth)) {
            List<TypedSql> candidates =
                    columns.stream().filter(column -> column.type() == type).toList();
            return candidates.isEmpty() || choices.drawBoolean(0.2)
                    ? type.drawLiteral(choices)
                    : choices.drawElement(candidates).sql();
        }
        String first = drawOfType(type, depth + 1);
        String second = drawOfType(type, depth + 1);
        return switch (choices.drawInt(0, 4)) {
            case 0 -> choices.drawOneOf("coalesce(", "coalesce(", "nullif(") + first + ", " + second + ")";
            case 1 ->
                "CASE WHEN " + drawPredicate(depth + 1) + " THEN " + first + choices.drawOneOf("", " ELSE " + second)
                        + " END";
            default -> drawOperation(type, first, second, depth + 1);
        };
    }

    private String drawOperation(ValueType type, String first, String second, int depth) {
        return switch (type) {
            case INTEGER ->
                choices.drawOneOf(
                        "(" + first + "::bigint + " + second + ")",
                        "(" + first + "::bigint * " + second + " % 5)",
                        "(" + first + " / nullif(" + second + ", 0))",
                        "length(" + drawOfType(TEXT, depth) + ")");
            case NUMERIC ->
                choices.drawOneOf(
                        "(" + first + " - " + second + ")",
                        "(" + first + " * " + drawOfType(INTEGER, depth) + ")",
                        "(" + first + " / nullif(" + second + ", 0))",
                        "round(" + first + ", 1)");
            case TEXT ->
                choices.drawOneOf(
                        "(" + first + " || " + second + ")",
                        "lower(" + first + ")",
                        drawOfType(INTEGER, depth) + "::text");
            case BOOLEAN -> drawPredicate(depth);
            case DATE -> "(" + first + " + 1)";
            case TIMESTAMP ->
                choices.drawOneOf("date_trunc('day', " + first + ")", drawOfType(DATE, depth) + "::timestamp");
            default -> first;
        };
    }
}
