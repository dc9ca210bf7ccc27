package io.lockstep.testing.differential;

import com.google.common.collect.Lists;
import io.lockstep.sql.SqlState;
import io.lockstep.testing.differential.Outcome.Row;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Draws one INSERT, upsert or COPY, whose input rows have a defined order. */
final class RandomInserts {
    private final StatementContext context;
    private final Choices choices;
    private final RandomValues values;
    private final Relation table;
    private final boolean isUpsert;
    private final List<TypedSql> columns;
    private final List<Row> rows;
    private boolean assignsKey;
    private Set<String> refusals = Set.of();

    RandomInserts(StatementContext context) {
        this.context = context;
        choices = context.choices();
        values = context.values();
        table = context.table();
        isUpsert = context.shape().form() == StatementForm.UPSERT;
        columns = choices.shuffle(table.columns().stream()
                .filter(column -> table.getKeyColumns().contains(column) || choices.drawBoolean(0.85))
                .toList());

        boolean fixesShardKey = context.shape().fixesShardKey();
        int rowCount = choices.drawInt(
                1,
                fixesShardKey && table.keyCount() == 1
                        ? choices.drawOneOf(1, 1, 1, 2)
                        : choices.drawOneOf(1, 3, 6, 16));
        rows = values.drawNewRows(
                table, rowCount, fixesShardKey, isUpsert ? Math.min(0.7, 2.0 / rowCount) : 0.03 / rowCount);
    }

    RandomStatement drawInsert() {
        StatementForm sourceForm = isUpsert
                ? choices.drawOneOf(
                        StatementForm.INSERT_VALUES,
                        StatementForm.INSERT_VALUES,
                        StatementForm.INSERT_SELECT,
                        StatementForm.INSERT_UNNEST)
                : context.shape().form();
        String source = switch (sourceForm) {
            case INSERT_SELECT -> drawSelect();
            case INSERT_UNNEST -> formatUnnest();
            default -> drawValuesList();
        };
        String sql = "INSERT INTO %s AS t (%s) %s%s%s"
                .formatted(
                        table.name(),
                        TypedSql.joinSql(columns),
                        source,
                        isUpsert ? drawConflictClause() : "",
                        context.drawReturning(qualifyColumns("t")));
        return createStatement(context.createRequest(sql));
    }

    RandomStatement drawCopy() {
        boolean isCsv = choices.drawBoolean(0.5);
        StringBuilder data = new StringBuilder();
        for (Row row : rows) {
            data.append(columns.stream()
                    .map(column -> formatCopyField(row.getValue(column.sql()), isCsv))
                    .collect(Collectors.joining(isCsv ? "," : "\t", "", "\n")));
        }
        String sql = "COPY %s (%s) FROM STDIN%s"
                .formatted(table.name(), TypedSql.joinSql(columns), isCsv ? " (FORMAT csv)" : "");
        return createStatement(new Request(sql, List.of(List.of()), false, data.toString()));
    }

    private static String formatCopyField(@Nullable String value, boolean isCsv) {
        if (value == null) {
            return isCsv ? "" : "\\N";
        }
        return isCsv ? '"' + value + '"' : value.replace("\\", "\\\\");
    }

    private String drawValuesList() {
        StringJoiner list = new StringJoiner(", ", "VALUES ", "");
        for (Row row : rows) {
            list.add(columns.stream()
                    .map(column -> drawListElement(row, column))
                    .collect(Collectors.joining(", ", "(", ")")));
        }
        return list.toString();
    }

    private String drawListElement(Row row, TypedSql column) {
        if (!table.getKeyColumns().contains(column) && choices.drawBoolean(0.15 / rows.size())) {
            return choices.drawBoolean(0.5) ? "DEFAULT" : context.drawScalarSubquery(column.type(), List.of());
        }
        return addValue(row, column);
    }

    private String formatUnnest() {
        StringJoiner arrays = new StringJoiner(", ", "SELECT * FROM unnest(", ")");
        for (TypedSql column : columns) {
            String array = RandomValues.formatArray(Lists.transform(rows, row -> row.getValue(column.sql())));
            arrays.add(values.addParameter(column.type(), array, false) + "::"
                    + column.type().getWidestType() + "[]");
        }
        return arrays.toString();
    }

    private String drawSelect() {
        Relation candidate = context.drawRelation();
        Relation source = candidate.keyCount() == 0 || choices.drawBoolean(0.4) ? table : candidate;
        RandomConditions conditions = context.createConditions(source, "f");
        List<String> conjuncts = new ArrayList<>(choices.drawBoolean(0.6) ? conditions.drawConjuncts() : List.of());
        if (choices.drawBoolean(0.4)) {
            conjuncts.add(conditions.drawShardKeyEquality());
        }

        StringJoiner outputs = new StringJoiner(", ");
        for (TypedSql column : columns) {
            TypedSql input =
                    source.columns().contains(column) ? column : conditions.drawColumnOfTypes(List.of(column.type()));
            boolean needsNewValue =
                    column.equals(table.getKeyColumns().getLast()) && choices.drawBoolean(isUpsert ? 0.3 : 0.9);
            if (column.equals(table.getShardKey()) && context.shape().fixesShardKey()) {
                outputs.add(addValue(rows.getFirst(), column));
            } else if (input == null || (needsNewValue && column.type() != ValueType.INTEGER && source.equals(table))) {
                outputs.add(context.drawAssignedValue(column));
            } else {
                outputs.add(conditions.qualifyColumn(input)
                        + (needsNewValue && column.type() == ValueType.INTEGER
                                ? "::bigint + " + values.addInteger(300)
                                : ""));
            }
        }
        return "SELECT %s FROM %s f%s ORDER BY %s LIMIT %d"
                .formatted(
                        outputs,
                        source.name(),
                        RandomConditions.formatWhere(conjuncts),
                        TypedSql.joinSql(conditions.qualifyColumns(source.getKeyColumns())),
                        rows.size());
    }

    private String drawConflictClause() {
        List<TypedSql> key = choices.drawElement(table.listUniqueKeys());
        String target = key.equals(table.getKeyColumns()) && choices.drawBoolean(0.2)
                ? " ON CONSTRAINT " + table.name() + "_pkey"
                : " (" + TypedSql.joinSql(choices.shuffle(key)) + ")";
        if (choices.drawBoolean(0.25)) {
            return " ON CONFLICT" + choices.drawOneOf("", target) + " DO NOTHING";
        }

        List<TypedSql> assigned =
                choices.drawSubset(choices.drawBoolean(0.3) ? table.columns() : table.getNonKeyColumns(), 3);
        var expressions = new RandomExpressions(
                choices,
                Stream.of("t", "excluded")
                        .flatMap(alias -> qualifyColumns(alias).stream())
                        .toList());
        StringJoiner assignments = new StringJoiner(", ");
        for (TypedSql column : assigned) {
            String value = switch (choices.drawInt(0, 5)) {
                case 0, 1 -> "excluded." + column.sql();
                // An assigned key then collides with a later input row. A text of those rows may be too long for a
                // constant.
                case 2 ->
                    column.type() == ValueType.TEXT
                            ? context.drawAssignedValue(column)
                            : values.addParameter(column.type(), rows.getLast().getValue(column.sql()), false);
                case 3 -> context.drawScalarSubquery(column.type(), List.of());
                default -> expressions.drawOfType(column.type(), choices.drawInt(0, 1));
            };
            assignments.add(column.sql() + " = " + value);
        }
        refusals = assigned.contains(table.getShardKey()) ? Set.of(SqlState.INVALID_TRANSACTION_STATE) : Set.of();
        assignsKey = !Collections.disjoint(assigned, table.getKeyColumns());
        return " ON CONFLICT" + target + " DO UPDATE SET " + assignments
                + (choices.drawBoolean(0.3) ? " WHERE " + expressions.drawPredicate() : "");
    }

    private String addValue(Row row, TypedSql column) {
        return values.addParameter(column.type(), row.getValue(column.sql()), choices.drawBoolean(0.5));
    }

    private List<TypedSql> qualifyColumns(String alias) {
        return context.createConditions(table, alias).qualifyColumns(table.columns());
    }

    private RandomStatement createStatement(Request request) {
        return new RandomStatement(
                context.shape().form(),
                request,
                true,
                null,
                List.of(new RandomStatement.Write(
                        table, Set.of(), refusals, true, context.schema().hasGlobalConstraints(table, assignsKey))));
    }
}
