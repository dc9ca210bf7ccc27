package io.lockstep.testing.differential;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.lockstep.testing.differential.Relation.SortColumn;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Random conditions on one relation, in the forms from which a planner derives key ranges. None fails for any row. */
final class RandomConditions {
    private static final int MAX_DEPTH = 2;
    private static final int MAX_SUBQUERY_ROW_COUNT = 100;

    private final Choices choices;
    private final RandomValues values;
    private final Relation relation;
    private final String alias;
    private final Set<String> namedShardKeys = new HashSet<>();

    RandomConditions(Choices choices, RandomValues values, Relation relation, String alias) {
        this.choices = choices;
        this.values = values;
        this.relation = relation;
        this.alias = alias;
    }

    /** Returns the values that the conditions so far equate with the shard key. */
    Set<String> getNamedShardKeys() {
        return namedShardKeys;
    }

    String qualifyColumn(TypedSql column) {
        return alias + "." + column.sql();
    }

    List<TypedSql> qualifyColumns(List<TypedSql> columns) {
        return new FromItem(relation.name(), columns, 1).qualifyColumns(alias);
    }

    /** Returns an equality with the shard key value of the transaction. */
    String drawShardKeyEquality() {
        namedShardKeys.add(values.getShardKey());
        TypedSql column = relation.getShardKey();
        return qualifyColumn(column) + " = "
                + values.addParameter(column.type(), values.getShardKey(), choices.drawBoolean(0.6));
    }

    /** Returns an equality that the statement's target row satisfies, unless its value is null. */
    String drawTargetEquality(TypedSql column) {
        return qualifyColumn(column) + " = "
                + addValue(column, column.type(), values.getTargetValue(relation, column), true);
    }

    /** Returns the order of the primary key or of an index. */
    List<SortColumn> drawIndexOrder() {
        return !relation.indexes().isEmpty() && choices.drawBoolean(0.6)
                ? choices.drawElement(relation.indexes()).order()
                : Lists.transform(
                        relation.columns().subList(0, Math.max(1, relation.keyCount())), SortColumn::createAscending);
    }

    /** Returns up to three arbitrary conjuncts, or ones that select a range of an index. */
    List<String> drawConjuncts() {
        if (choices.drawBoolean(0.65)) {
            return choices.drawList(choices.drawOneOf(0, 1, 1), choices.drawOneOf(1, 1, 2, 3), () -> drawCondition(0));
        }
        List<TypedSql> columns = Lists.transform(drawIndexOrder(), SortColumn::column);
        return drawIndexRange(columns, choices.drawInt(0, columns.size() - 1));
    }

    /** Returns equalities on {@code prefixLength} leading columns of an index, and mostly bounds on the following ones. */
    List<String> drawIndexRange(List<TypedSql> columns, int prefixLength) {
        List<String> conjuncts = new ArrayList<>();
        for (TypedSql column : columns.subList(0, prefixLength)) {
            conjuncts.add(
                    switch (choices.drawInt(0, 19)) {
                        case 0, 1, 2 -> drawMembership(column, false);
                        case 3, 4 -> drawComparison(column, "=");
                        case 5 -> qualifyColumn(column) + " IS NULL";
                        default -> drawTargetEquality(column);
                    });
        }
        List<TypedSql> suffix = columns.subList(prefixLength, columns.size());
        for (int count = suffix.isEmpty() ? 0 : choices.drawOneOf(0, 1, 1, 1, 2); count > 0; count--) {
            conjuncts.add(
                    suffix.size() > 1 && choices.drawBoolean(0.5)
                            ? drawRowComparison(suffix.subList(0, choices.drawInt(2, suffix.size())), drawInequality())
                            : drawComparison(suffix.getFirst(), drawInequality()));
        }
        if (choices.drawBoolean(0.25)) {
            conjuncts.add(
                    choices.drawBoolean(0.5) ? drawCondition(1) : drawColumnCondition(choices.drawElement(columns)));
        }
        return conjuncts;
    }

    /** Returns a condition on at most one of {@code outerColumns}, with a subquery on {@code other}. */
    String drawSubqueryCondition(Relation other, List<TypedSql> outerColumns) {
        RandomConditions inner = new RandomConditions(choices, values, other, "s");
        String clauses = " FROM " + other.name() + " s WHERE " + inner.drawCondition(1);
        TypedSql column = outerColumns.isEmpty() ? null : choices.drawElement(outerColumns);
        TypedSql match = column == null ? null : inner.drawColumnOfTypes(List.of(column.type()));
        if (column == null || match == null) {
            return "EXISTS (SELECT 1" + clauses + ")";
        }
        String left = qualifyColumn(column);
        String right = inner.qualifyColumn(match);
        if (choices.drawBoolean(0.4)) {
            return "%sEXISTS (SELECT 1%s AND %s = %s)".formatted(choices.drawOneOf("", "NOT "), clauses, right, left);
        }
        if (column.equals(relation.getShardKey())) {
            // The values are unknown, so each possible row counts as a different one.
            IntStream.rangeClosed(0, MAX_SUBQUERY_ROW_COUNT)
                    .forEach(index -> namedShardKeys.add("row " + index + clauses));
        }
        return choices.drawBoolean(0.6)
                ? "%s %sIN (SELECT %s%s)".formatted(left, choices.drawOneOf("", "", "NOT "), right, clauses)
                : "%s %s (SELECT %s%s ORDER BY 1 LIMIT 1)"
                        .formatted(left, choices.drawOneOf("=", ">="), right, clauses);
    }

    @Nullable
    TypedSql drawColumnOfTypes(List<ValueType> types) {
        List<TypedSql> candidates = relation.columns().stream()
                .filter(column -> types.contains(column.type()))
                .toList();
        return candidates.isEmpty() ? null : choices.drawElement(candidates);
    }

    static String formatWhere(List<String> conjuncts) {
        return conjuncts.isEmpty() ? "" : " WHERE " + String.join(" AND ", conjuncts);
    }

    private String drawCondition(int depth) {
        TypedSql column = choices.drawBoolean(0.5)
                ? choices.drawElement(drawIndexOrder()).column()
                : choices.drawElement(relation.columns());
        return switch (choices.drawInt(depth < MAX_DEPTH ? 0 : 3, 12)) {
            case 0, 1 ->
                "(" + drawCondition(depth + 1) + choices.drawOneOf(" OR ", " OR ", " AND ") + drawCondition(depth + 1)
                        + ")";
            case 2 -> "NOT (" + drawCondition(depth + 1) + ")";
            // Two conditions on one column are often redundant or contradictory.
            case 3, 4 ->
                "(" + drawColumnCondition(column) + choices.drawOneOf(" AND ", " OR ") + drawColumnCondition(column)
                        + ")";
            case 5 ->
                drawRowComparison(
                        choices.drawSubset(relation.columns(), 3),
                        choices.drawOneOf("=", "<>", "IN", drawInequality()));
            case 6 -> drawConditionWithoutRange(column);
            default -> drawColumnCondition(column);
        };
    }

    private String drawConditionWithoutRange(TypedSql column) {
        if (relation.columns().size() == 1 || choices.drawBoolean(0.3)) {
            return choices.drawOneOf(
                    "true",
                    "false",
                    "NULL",
                    "1 = 1",
                    values.addParameter(column.type(), values.drawComparand(relation, column, column.type()), true)
                            + " IS NOT NULL");
        }
        // These predicates do not report the values that they name, so they get no shard key.
        return new RandomExpressions(
                        choices,
                        qualifyColumns(
                                relation.columns().subList(1, relation.columns().size())))
                .drawPredicate();
    }

    private String drawColumnCondition(TypedSql column) {
        String name = qualifyColumn(column);
        String negation = choices.drawOneOf("", "", "", " NOT");
        return switch (choices.drawInt(0, 12)) {
            case 0, 1 -> drawComparison(column, "=");
            case 2 -> drawComparison(column, choices.drawOneOf("<>", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"));
            case 3, 4 -> drawMembership(column, !negation.isEmpty());
            case 5 ->
                name + negation + " BETWEEN " + drawComparand(column, false) + " AND " + drawComparand(column, false);
            case 6 -> name + choices.drawOneOf(" IS NULL", " IS NOT NULL");
            case 7 -> {
                TypedSql other = requireNonNull(drawColumnOfTypes(column.type().listComparableTypes()));
                yield choices.drawBoolean(0.3)
                        ? name + " " + drawInequality() + " " + qualifyColumn(other)
                        : drawCommonComparand(column, other) + negation + " BETWEEN " + name + " AND "
                                + qualifyColumn(other);
            }
            case 8, 9 ->
                column.type().listComparableTypes().contains(ValueType.TEXT)
                        ? name + negation + " LIKE " + drawPattern(column)
                        : drawComparison(column, drawInequality());
            default -> drawComparison(column, drawInequality());
        };
    }

    private String drawComparison(TypedSql column, String operator) {
        String comparand = drawComparand(column, operator.equals("="));
        return choices.drawBoolean(0.8)
                ? qualifyColumn(column) + " " + operator + " " + comparand
                : comparand + " " + operator + " " + qualifyColumn(column);
    }

    private String drawRowComparison(List<TypedSql> columns, String operator) {
        boolean isEquality = operator.equals("=") || operator.equals("IN");
        Supplier<String> row = () -> columns.stream()
                .map(column -> drawComparand(column, isEquality))
                .collect(Collectors.joining(", ", "(", ")"));
        return "(%s) %s %s"
                .formatted(
                        TypedSql.joinSql(qualifyColumns(columns)),
                        operator,
                        operator.equals("IN") ? "(" + String.join(", ", choices.drawList(1, 3, row)) + ")" : row.get());
    }

    private String drawMembership(TypedSql column, boolean isNegated) {
        int maxLength = choices.drawOneOf(2, 4, 12);
        if (choices.drawBoolean(0.6)) {
            return qualifyColumn(column) + (isNegated ? " NOT IN (" : " IN (")
                    + String.join(", ", choices.drawList(1, maxLength, () -> drawComparand(column, true))) + ")";
        }
        ValueType type = drawComparandType(column);
        List<@Nullable String> elements = new ArrayList<>();
        for (int count = choices.drawInt(0, maxLength); count > 0; count--) {
            elements.add(values.drawComparand(relation, column, type));
            recordEquality(column, elements.getLast());
        }
        String cast = type != column.type() || choices.drawBoolean(0.5) ? "::" + type.getWidestType() + "[]" : "";
        return qualifyColumn(column) + (isNegated ? " <> ALL (" : " = ANY (")
                + values.addParameter(type, RandomValues.formatArray(elements), false) + cast + ")";
    }

    private String drawPattern(TypedSql column) {
        String value = values.drawComparand(relation, column, column.type());
        int maxLength = choices.drawInt(0, 3);
        String wildcard = choices.drawOneOf("%", "%", "%", "_%", "_", "");
        String pattern = value == null
                ? null
                : value.codePoints()
                        .limit(maxLength)
                        .mapToObj(Character::toString)
                        .collect(Collectors.joining("", "", wildcard));
        return values.addParameter(ValueType.TEXT, pattern, choices.drawBoolean(0.5));
    }

    private String drawComparand(TypedSql column, boolean isEquality) {
        ValueType type = drawComparandType(column);
        return addValue(column, type, values.drawComparand(relation, column, type), isEquality);
    }

    private String drawCommonComparand(TypedSql first, TypedSql second) {
        // An untyped NaN would be read as a numeric, which has no such value in Lockstep.
        return drawComparand(first.type() == ValueType.NUMERIC ? first : second, false);
    }

    private ValueType drawComparandType(TypedSql column) {
        return choices.drawBoolean(0.8)
                ? column.type()
                : choices.drawElement(column.type().listComparableTypes());
    }

    private String addValue(TypedSql column, ValueType type, @Nullable String value, boolean isEquality) {
        if (isEquality) {
            recordEquality(column, value);
        }
        return values.addParameter(type, value, type != column.type() || choices.drawBoolean(0.55));
    }

    private void recordEquality(TypedSql column, @Nullable String value) {
        if (column.equals(relation.getShardKey())) {
            namedShardKeys.add(String.valueOf(value));
        }
    }

    private String drawInequality() {
        return choices.drawOneOf("<", "<=", "<=", ">", ">=", ">=");
    }
}
