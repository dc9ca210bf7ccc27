package io.lockstep.testing.differential;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Draws one UPDATE or DELETE whose effect does not depend on the order in which it visits rows. */
final class RandomModifications {
    private final StatementContext context;
    private final Choices choices;
    private final StatementForm form;
    private final Relation table;
    private final RandomConditions conditions;
    private final List<String> conjuncts = new ArrayList<>();
    private final List<TypedSql> readableColumns;
    private final boolean selectsOneRow;

    RandomModifications(StatementContext context) {
        this.context = context;
        choices = context.choices();
        form = context.shape().form();
        table = context.table();
        conditions = context.createConditions(table, "t");
        readableColumns = new ArrayList<>(conditions.qualifyColumns(table.columns()));
        selectsOneRow = context.shape().fixesShardKey() && (table.keyCount() == 1 || choices.drawBoolean(0.3));
    }

    RandomStatement drawModification() {
        List<TypedSql> assigned = drawAssignedColumns();
        // A subquery that reads an assigned column is not supported.
        List<TypedSql> unassigned = table.columns().stream()
                .filter(column -> !assigned.contains(column))
                .toList();
        addConditions(unassigned);
        RandomJoin join = form == StatementForm.UPDATE_FROM || form == StatementForm.DELETE_USING
                ? RandomJoin.draw(context, conditions)
                : null;
        if (join != null) {
            conjuncts.addAll(join.conjuncts());
            readableColumns.addAll(join.isUnique() ? join.columns() : List.of());
        }

        String head = assigned.isEmpty()
                ? "DELETE FROM " + table.name() + " t"
                : assigned.stream()
                        .map(column -> column.sql() + " = " + drawAssignment(column, unassigned))
                        .collect(Collectors.joining(", ", "UPDATE " + table.name() + " t SET ", ""));
        List<String> shuffled = choices.shuffle(conjuncts);
        String sql = head
                + (join == null
                        ? ""
                        : (assigned.isEmpty() ? " USING " : " FROM ")
                                + join.relation().name() + " f")
                + RandomConditions.formatWhere(shuffled)
                + context.drawReturning(readableColumns);
        String unoptimizedSql = "SELECT DISTINCT " + TypedSql.joinSql(conditions.qualifyColumns(table.getKeyColumns()))
                + UnoptimizedClauses.format(table, join, shuffled);
        var write = new RandomStatement.Write(
                table,
                conditions.getNamedShardKeys(),
                Set.of(),
                false,
                context.schema()
                        .hasGlobalConstraints(
                                table, assigned.isEmpty() || !Collections.disjoint(assigned, table.getKeyColumns())));
        return new RandomStatement(
                form, context.createRequest(sql), false, context.createRequest(unoptimizedSql), List.of(write));
    }

    private List<TypedSql> drawAssignedColumns() {
        if (form == StatementForm.DELETE || form == StatementForm.DELETE_USING) {
            return List.of();
        }
        List<TypedSql> columns = new ArrayList<>(choices.drawSubset(table.getNonKeyColumns(), choices.drawOneOf(1, 3)));
        if (form == StatementForm.UPDATE_SHARD_KEY || choices.drawBoolean(0.02)) {
            columns.add(table.getShardKey());
        }
        if (table.keyCount() > 1 && (form == StatementForm.UPDATE_KEY || choices.drawBoolean(0.1))) {
            columns.add(table.columns().get(choices.drawInt(1, table.keyCount() - 1)));
        }
        return choices.shuffle(columns);
    }

    private void addConditions(List<TypedSql> unassigned) {
        if (context.shape().fixesShardKey()) {
            conjuncts.add(conditions.drawShardKeyEquality());
        }
        if (selectsOneRow) {
            table.getKeyColumns().stream()
                    .skip(1)
                    .map(conditions::drawTargetEquality)
                    .forEach(conjuncts::add);
        }
        if (!context.shape().fixesShardKey() || choices.drawBoolean(selectsOneRow ? 0.3 : 0.7)) {
            conjuncts.addAll(conditions.drawConjuncts());
        }
        if (choices.drawBoolean(form == StatementForm.UPDATE_SUBQUERY ? 0.4 : 0.08)) {
            conjuncts.add(conditions.drawSubqueryCondition(context.drawRelation(), unassigned));
        }
    }

    private String drawAssignment(TypedSql column, List<TypedSql> unassigned) {
        if (!selectsOneRow && table.listUniqueKeys().stream().anyMatch(key -> key.contains(column))) {
            // Uniqueness is checked row by row. Under an idempotent assignment, any transient duplicate is also a final
            // one.
            String value = context.drawAssignedValue(column);
            return choices.drawBoolean(0.5)
                    ? value
                    : "%s(%s, %s)"
                            .formatted(choices.drawOneOf("least", "greatest"), conditions.qualifyColumn(column), value);
        }
        if (form == StatementForm.UPDATE_SUBQUERY) {
            boolean isCorrelated = choices.drawBoolean(0.5);

            return context.drawScalarSubquery(
                    column.type(), isCorrelated ? conditions.qualifyColumns(unassigned) : List.of());
        }
        if (column.type() == ValueType.TEXT && choices.drawBoolean(0.2)) {
            return "right(%s || %s, 4)".formatted(TextWidth.MIXED.drawValue(choices), conditions.qualifyColumn(column));
        }
        return switch (choices.drawInt(0, 9)) {
            case 0 -> "DEFAULT";
            case 1, 2, 3, 4 -> context.drawAssignedValue(column);
            default -> new RandomExpressions(choices, readableColumns).drawOfType(column.type(), choices.drawInt(0, 1));
        };
    }
}
