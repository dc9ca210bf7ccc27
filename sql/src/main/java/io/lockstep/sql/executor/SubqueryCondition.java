package io.lockstep.sql.executor;

import io.lockstep.runtime.TuningConfig;
import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A conjunct {@code column = (subquery)} or {@code column IN (subquery)} whose subquery does not depend on the row. Once
 * its result replaces it, a scan can use the conjunct as a key.
 *
 * @param remainder the filter without this conjunct
 */
record SubqueryCondition(Expression conjunct, Expression.Subquery subquery, Plan remainder) {
    static @Nullable SubqueryCondition find(Plan.Filter filter) {
        List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(filter.predicate()));
        for (int i = 0; i < conjuncts.size(); i++) {
            List<Expression> operands = Expressions.getChildren(conjuncts.get(i));
            if (isEquality(conjuncts.get(i))
                    && operands.getFirst() instanceof Expression.Column
                    && operands.getLast() instanceof Expression.Subquery subquery
                    && subquery.arguments().isEmpty()) {
                Expression conjunct = conjuncts.remove(i);
                return new SubqueryCondition(conjunct, subquery, Plans.addFilter(filter.input(), conjuncts));
            }
        }
        return null;
    }

    private static boolean isEquality(Expression expression) {
        return switch (expression) {
            case Expression.Comparison node -> node.operator() == ComparisonOperator.EQUAL;
            case Expression.ArrayComparison node -> node.operator() == ComparisonOperator.EQUAL && !node.isAll();
            default -> false;
        };
    }

    Expression bindResult(@Nullable Object result) {
        return Expressions.mapChildren(
                conjunct,
                operand -> operand instanceof Expression.Subquery
                        ? new Expression.Literal(result, subquery.type())
                        : operand);
    }

    /** Returns whether reading one key range for each value of {@code result} is better than a scan. */
    boolean isSelective(@Nullable Object result, TuningConfig tuning) {
        return !(result instanceof List<?> values)
                || values.size() <= KeyLists.computeMaxLength(remainder, List.of(), tuning);
    }
}
