package io.lockstep.testing.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** Random view queries over the tables and earlier views in {@code relations}. */
record RandomQueries(Choices choices, List<FromItem> relations) {
    private static final int MAX_SCAN_COUNT = 5;
    private static final int MAX_DEPTH = 2;

    /** Returns a query without enclosing parentheses, whose columns are named c0, c1, and so on. */
    FromItem drawQuery() {
        return drawQuery(MAX_SCAN_COUNT);
    }

    /** The same with at most {@code maxScanCount} table scans. */
    FromItem drawQuery(int maxScanCount) {
        return drawQuery(maxScanCount, 0);
    }

    private FromItem drawQuery(int maxScanCount, int depth) {
        if (depth == 0 && choices.drawBoolean(0.1)) {
            FromItem common = drawQuery(2, 1);
            var reference = new FromItem("w", common.columns(), common.scanCount());
            FromItem body = new RandomQueries(choices, List.of(reference, reference, relations.getFirst()))
                    .drawQuery(maxScanCount, 1);
            return new FromItem("WITH w AS (" + common.sql() + ") " + body.sql(), body.columns(), body.scanCount());
        }
        FromItem first = drawSelect(drawFrom(maxScanCount, depth));
        if (first.scanCount() == maxScanCount || choices.drawBoolean(0.88)) {
            return first;
        }
        FromItem from = drawFrom(maxScanCount - first.scanCount(), depth + 1);
        var expressions = new RandomExpressions(choices, from.columns());
        String outputs = first.columns().stream()
                .map(column -> expressions.drawOfType(column.type(), 1))
                .collect(Collectors.joining(", "));
        return new FromItem(
                "(" + first.sql() + ") UNION ALL SELECT " + outputs + " FROM " + from.sql(),
                first.columns(),
                first.scanCount() + from.scanCount());
    }

    /** Returns a join of two of {@code relations}, which must be tables, that guards a division by zero. */
    FromItem drawGuardedQuery() {
        FromItem left = choices.drawElement(relations);
        FromItem right = choices.drawElement(relations);
        List<TypedSql> columns = List.of(new TypedSql("c0", ValueType.INTEGER), new TypedSql("c1", ValueType.INTEGER));
        String quotient = "100 / (a0.r % 2)";
        if (choices.drawBoolean(0.25)) {
            return new FromItem(
                    "WITH w AS MATERIALIZED (SELECT a0.r AS c0, " + quotient + " AS c1 FROM " + left.sql() + " a0 JOIN "
                            + right.sql() + " a1 ON a1.r = a0.r WHERE a1.r % 2 <> 0) SELECT * FROM w WHERE c1 > 0",
                    columns,
                    2);
        }
        var leftValues = new RandomExpressions(choices, left.qualifyColumns("a0"));
        String joinKeys = right.qualifyColumns("a1").stream()
                .filter(column -> column.sql().startsWith("a1.k"))
                .map(key -> leftValues.drawOfType(key.type(), 1) + " = " + key.sql())
                .collect(Collectors.joining(" AND "));
        String other = "a1.r::bigint + "
                + new RandomExpressions(choices, right.qualifyColumns("a1")).drawOfType(ValueType.INTEGER, 1);
        String guarded = choices.drawOneOf(
                "CASE WHEN a0.r % 2 <> 0 THEN " + quotient + " ELSE " + other + " END",
                "CASE a0.r % 2 WHEN 0 THEN " + other + " ELSE " + quotient + " END",
                "coalesce(CASE WHEN a0.r % 2 = 0 THEN coalesce(" + other + ", 0) END, " + quotient + ")");
        return new FromItem(
                "SELECT a0.r AS c0, " + guarded + " AS c1 FROM " + left.sql() + " a0 LEFT JOIN " + right.sql()
                        + " a1 ON " + joinKeys,
                columns,
                2);
    }

    private FromItem drawSelect(FromItem from) {
        var expressions = new RandomExpressions(choices, from.columns());
        String clauses =
                " FROM " + from.sql() + (choices.drawBoolean(0.3) ? " WHERE " + expressions.drawPredicate() : "");
        if (choices.drawBoolean(0.62)) {
            return finishSelect(choices.drawList(1, 6, expressions::drawExpression), clauses, from.scanCount());
        }
        List<TypedSql> outputs = new ArrayList<>(choices.drawList(
                choices.drawInt(0, 1), 2, () -> expressions.drawExpression().normalizeScale()));
        if (!outputs.isEmpty()) {
            clauses += " GROUP BY " + TypedSql.joinSql(outputs);
        }
        outputs.addAll(choices.drawList(1, 3, expressions::drawAggregate));
        if (choices.drawBoolean(0.2)) {
            clauses += " HAVING " + new RandomExpressions(choices, outputs).drawPredicate();
        }
        return finishSelect(outputs, clauses, from.scanCount());
    }

    private FromItem finishSelect(List<TypedSql> outputs, String clauses, int scanCount) {
        boolean isDistinct = choices.drawBoolean(0.12);
        boolean hasLimit = choices.drawBoolean(0.15);
        List<TypedSql> columns = new ArrayList<>();
        StringJoiner sql = new StringJoiner(", ", isDistinct ? "SELECT DISTINCT " : "SELECT ", clauses);
        for (TypedSql output : outputs) {
            columns.add(new TypedSql("c" + columns.size(), output.type()));
            sql.add((isDistinct || hasLimit ? output.normalizeScale() : output).sql() + " AS "
                    + columns.getLast().sql());
        }
        return new FromItem(sql + (hasLimit ? drawLimit(columns) : ""), columns, scanCount);
    }

    /** Orders by all columns, since SQL leaves the choice among ties open. */
    private String drawLimit(List<TypedSql> columns) {
        String order = choices.shuffle(columns).stream()
                .map(column -> column.sql() + choices.drawSortOrder())
                .collect(Collectors.joining(", "));
        return " ORDER BY " + order
                + choices.drawOneOf(" LIMIT 1", " LIMIT 3", " LIMIT 6", " LIMIT 3 OFFSET 2", " OFFSET 1");
    }

    private FromItem drawFrom(int maxScanCount, int depth) {
        FromItem first = drawItem(maxScanCount, depth);
        StringBuilder sql = new StringBuilder(first.sql()).append(" a0");
        List<TypedSql> columns = new ArrayList<>(first.qualifyColumns("a0"));
        int scanCount = first.scanCount();
        for (int index = 1;
                scanCount < maxScanCount && choices.drawBoolean(depth == 0 && index == 1 ? 0.8 : 0.35);
                index++) {
            FromItem next = drawItem(maxScanCount - scanCount, depth);
            List<TypedSql> rightColumns = next.qualifyColumns("a" + index);
            List<String> conditions = drawJoinKeys(columns, rightColumns);
            columns.addAll(rightColumns);
            if (conditions.isEmpty() || choices.drawBoolean(0.2)) {
                conditions.add(new RandomExpressions(choices, columns).drawPredicate());
            }
            sql.append(choices.drawOneOf(
                    " JOIN ", " JOIN ", " JOIN ", " LEFT JOIN ", " LEFT JOIN ", " LEFT JOIN ", " RIGHT JOIN "));
            sql.append("%s a%d ON %s".formatted(next.sql(), index, String.join(" AND ", conditions)));
            scanCount += next.scanCount();
        }
        return new FromItem(sql.toString(), columns, scanCount);
    }

    /** Prefers the leading columns of the right side, which are often its unique key and make the join a lookup. */
    private List<String> drawJoinKeys(List<TypedSql> leftColumns, List<TypedSql> rightColumns) {
        List<TypedSql> rightKeys = choices.drawBoolean(0.7)
                ? rightColumns.subList(0, Math.min(rightColumns.size(), choices.drawOneOf(1, 1, 2)))
                : choices.drawSubset(rightColumns, 1);
        List<String> conditions = new ArrayList<>();
        for (TypedSql key : rightKeys) {
            if (leftColumns.stream().anyMatch(column -> column.type() == key.type())) {
                conditions.add(
                        new RandomExpressions(choices, leftColumns).drawOfType(key.type(), 1) + " = " + key.sql());
            }
        }
        return conditions;
    }

    private FromItem drawItem(int maxScanCount, int depth) {
        if (depth < MAX_DEPTH && choices.drawBoolean(0.2)) {
            FromItem query = drawQuery(Math.min(maxScanCount, 3), depth + 1);
            return new FromItem("(" + query.sql() + ")", query.columns(), query.scanCount());
        }
        int limit = choices.drawBoolean(0.6) ? 1 : maxScanCount;
        return choices.drawElement(relations.stream()
                .filter(relation -> relation.scanCount() <= limit)
                .toList());
    }
}
