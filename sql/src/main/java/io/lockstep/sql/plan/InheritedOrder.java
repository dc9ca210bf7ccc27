package io.lockstep.sql.plan;

import io.lockstep.sql.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Repeats the sort of a subquery below each limit that inherits its order, since a view's operators keep no order. */
final class InheritedOrder {
    /** A plan with its original columns, followed by any others that {@code keys} need. */
    private record OrderedPlan(Plan plan, List<SortKey> keys) {}

    private InheritedOrder() {}

    static Plan addSorts(Plan plan) {
        Plan node = Plans.mapInputs(plan, InheritedOrder::addSorts);
        OrderedPlan input = node instanceof Plan.Limit limit && !(limit.input() instanceof Plan.Sort)
                ? exposeOrder(limit.input())
                : null;
        return input == null
                ? node
                : new Plan.Project(
                        Plans.mapInputs(node, _ -> new Plan.Sort(input.plan, input.keys)),
                        Plans.getColumnReferences(node));
    }

    /** Returns null if the rows of {@code plan} have no order. */
    private static @Nullable OrderedPlan exposeOrder(Plan plan) {
        if (plan instanceof Plan.Sort sort) {
            return new OrderedPlan(sort, sort.keys());
        }
        boolean keepsOrder = plan instanceof Plan.Project
                || plan instanceof Plan.Filter
                || plan instanceof Plan.Limit
                || plan instanceof Plan.Materialize;
        OrderedPlan input = keepsOrder ? exposeOrder(Plans.getInputs(plan).getFirst()) : null;
        if (input == null) {
            return null;
        }
        if (!(plan instanceof Plan.Project project)) {
            return new OrderedPlan(Plans.mapInputs(plan, _ -> input.plan), input.keys);
        }
        List<Expression> outputs = new ArrayList<>(project.expressions());
        List<SortKey> keys = new ArrayList<>();
        for (SortKey key : input.keys) {
            keys.add(key.withColumn(outputs.size()));
            outputs.add(Plans.getColumnReferences(input.plan).get(key.column()));
        }
        return new OrderedPlan(new Plan.Project(input.plan, outputs), keys);
    }
}
