package io.lockstep.testing.differential;

import com.google.common.collect.Lists;
import io.lockstep.testing.differential.Relation.SortColumn;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Draws one read of a table or view. */
final class RandomReads {
    private final StatementContext context;
    private final Choices choices;
    private final Relation relation;
    private final RandomConditions conditions;
    private final List<String> conjuncts = new ArrayList<>();
    private @Nullable RandomJoin join;

    RandomReads(StatementContext context) {
        this.context = context;
        choices = context.choices();
        relation = switch (context.shape().form()) {
            case PAGE_READ ->
                choices.drawBoolean(0.6)
                        ? context.schema().views().getFirst()
                        : choices.drawElement(context.schema().views());
            case AGGREGATE_READ -> context.drawRelation();
            default -> context.table();
        };
        conditions = context.createConditions(relation, "t");
    }

    RandomStatement drawRead() {
        StatementForm form = context.shape().form();
        if (form == StatementForm.PAGE_READ) {
            return drawPageRead(choices.drawElement(relation.indexes()).order());
        }
        if (form == StatementForm.TABLE_READ && choices.drawBoolean(0.35)) {
            return drawPageRead(conditions.drawIndexOrder());
        }

        conjuncts.addAll(conditions.drawConjuncts());
        if (relation.keyCount() > 0 && choices.drawBoolean(0.35)) {
            conjuncts.add(conditions.drawShardKeyEquality());
        }
        if (choices.drawBoolean(0.15)) {
            conjuncts.add(conditions.drawSubqueryCondition(context.drawRelation(), relation.columns()));
        }
        List<TypedSql> columns = new ArrayList<>(conditions.qualifyColumns(relation.columns()));
        if (form == StatementForm.AGGREGATE_READ) {
            return drawAggregateRead(columns);
        }
        if (form == StatementForm.JOIN_READ) {
            join = RandomJoin.draw(context, conditions);
            conjuncts.addAll(join.conjuncts());
            columns.addAll(join.columns());
        } else if (choices.drawBoolean(0.4)) {
            return drawOrderedRead(
                    choices.drawSubset(relation.columns(), 3).stream()
                            .map(column -> SortColumn.draw(choices, column))
                            .toList(),
                    List.of());
        }
        return createStatement(context.drawOutputs(columns), "", false);
    }

    private RandomStatement drawPageRead(List<SortColumn> indexOrder) {
        List<TypedSql> columns = Lists.transform(indexOrder, SortColumn::column);
        int prefixLength = Math.min(choices.drawOneOf(0, 1, 1, 1, 1, 2), columns.size());
        // Applications omit the columns that they fix from ORDER BY.
        int fixedCount = prefixLength < columns.size() && choices.drawBoolean(0.6) ? prefixLength : 0;
        columns.subList(0, fixedCount).forEach(column -> conjuncts.add(conditions.drawTargetEquality(column)));
        conjuncts.addAll(
                conditions.drawIndexRange(columns.subList(fixedCount, columns.size()), prefixLength - fixedCount));

        List<SortColumn> order = indexOrder.subList(fixedCount, columns.size());
        return drawOrderedRead(
                choices.drawBoolean(0.5) ? order : Lists.transform(order, SortColumn::reverse),
                columns.subList(0, fixedCount));
    }

    /** Returns only the sort columns unless the order is total, since SQL leaves the order of ties open. */
    private RandomStatement drawOrderedRead(List<SortColumn> order, List<TypedSql> fixedColumns) {
        List<TypedSql> sortColumns = Lists.transform(order, SortColumn::column);
        boolean isTotal = relation.keyCount() > 0
                && relation.getKeyColumns().stream()
                        .allMatch(column -> sortColumns.contains(column) || fixedColumns.contains(column));
        String outputs = isTotal
                ? context.drawOutputs(conditions.qualifyColumns(relation.columns()))
                : StatementContext.formatOutputs(Lists.transform(sortColumns, TypedSql::normalizeScale));
        String limit = choices.drawBoolean(0.7) ? " LIMIT " + context.values().addInteger(12) : "";
        String offset =
                choices.drawBoolean(0.25) ? " OFFSET " + context.values().addInteger(3) : "";
        return createStatement(outputs, " ORDER BY " + SortColumn.joinSql(order) + limit + offset, true);
    }

    private RandomStatement drawAggregateRead(List<TypedSql> columns) {
        List<TypedSql> outputs =
                new ArrayList<>(choices.drawList(1, 2, new RandomExpressions(choices, columns)::drawAggregate));
        boolean hasGroups = choices.drawBoolean(0.4);
        if (hasGroups) {
            outputs.addFirst(choices.drawElement(columns).normalizeScale());
        }
        return createStatement(StatementContext.formatOutputs(outputs), hasGroups ? " GROUP BY 1" : "", false);
    }

    private RandomStatement createStatement(String outputs, String finalClauses, boolean isOrdered) {
        List<String> shuffled = choices.shuffle(conjuncts);
        String sql = "SELECT " + outputs + " FROM " + relation.name() + " t"
                + (join == null ? "" : ", " + join.relation().name() + " f") + RandomConditions.formatWhere(shuffled)
                + finalClauses;
        String unoptimizedSql =
                "SELECT " + outputs + UnoptimizedClauses.format(relation, join, shuffled) + finalClauses;
        return new RandomStatement(
                context.shape().form(),
                context.createRequest(sql),
                isOrdered,
                context.createRequest(unoptimizedSql),
                List.of());
    }
}
