package io.lockstep.sql.executor;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.AggregateCall;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An aggregation whose expressions are computed by a projection below it.
 *
 * @param inputs that projection: the group keys, then each call's filter, arguments and ordering columns
 */
record AggregateDefinition(List<Expression> inputs, int keyCount, List<Slot> slots) {
    /**
     * One aggregate call. Its arguments are the columns in {@code [firstColumn, endColumn)}, and its filter precedes them.
     *
     * @param order the order in which it needs its arguments, for ORDER BY or DISTINCT; empty if any order will do
     */
    record Slot(AggregateCall call, int firstColumn, int endColumn, List<SortKey> order) {
        boolean acceptsRow(Object[] row) {
            return row[firstColumn - 1] instanceof Boolean isAccepted && isAccepted;
        }
    }

    static AggregateDefinition of(Plan.Aggregate plan) {
        List<Expression> inputs = new ArrayList<>(plan.groupKeys());
        List<Expression> inputColumns = Plans.getColumnReferences(plan.input());
        List<Slot> slots = new ArrayList<>();
        for (AggregateCall call : plan.aggregates()) {
            inputs.add(call.filter());
            int firstColumn = inputs.size();
            for (Expression argument : call.arguments().isEmpty() ? List.of(Expressions.TRUE) : call.arguments()) {
                inputs.add(guardArgument(argument, call.filter()));
            }
            int endColumn = inputs.size();
            List<SortKey> order = new ArrayList<>();
            for (SortKey key : call.order()) {
                order.add(key.withColumn(inputs.size()));
                inputs.add(inputColumns.get(key.column()));
            }
            if (call.isDistinct()) {
                IntStream.range(firstColumn, endColumn)
                        .mapToObj(SortKey::ascending)
                        .forEach(order::add);
            }
            slots.add(new Slot(call, firstColumn, endColumn, order));
        }
        return new AggregateDefinition(inputs, plan.groupKeys().size(), slots);
    }

    /** An argument must not fail for a row that FILTER excludes. */
    private static Expression guardArgument(Expression argument, Expression filter) {
        return filter.equals(Expressions.TRUE) || Expressions.isVolatile(filter)
                ? argument
                : new Expression.Case(
                        List.of(filter),
                        List.of(argument),
                        new Expression.Literal(null, argument.type()),
                        argument.type());
    }
}
