package io.lockstep.protocol.layout;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.expression.RowCountClause;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.plan.AggregateCall;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.RankLimits;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;

/** Refuses view queries whose result is not a function of the tables alone, or that have no incremental form. */
public final class ViewQueryValidator {
    /** A change of one row can renumber this many others. */
    private static final int MAX_RANK = 1000;

    private ViewQueryValidator() {}

    /** Throws {@link SqlException} unless the projector can maintain {@code query}. */
    public static void validate(Plan query) {
        if (query instanceof Plan.Window) {
            throw refuseUnboundedRank();
        }
        Plans.forEachNode(query, node -> {
            Plans.getExpressions(node).forEach(ViewQueryValidator::validateExpression);
            validateNode(node);
        });
    }

    private static void validateNode(Plan node) {
        boolean isRankBounded = node instanceof Plan.Filter filter && RankLimits.findMaxRank(filter) <= MAX_RANK;
        if (!isRankBounded && Plans.getInputs(node).stream().anyMatch(Plan.Window.class::isInstance)) {
            throw refuseUnboundedRank();
        }
        switch (node) {
            case Plan.WindowCalls window ->
                throw refuse("the window function " + window.calls().getLast().getSqlName())
                        .withHint("Use it in a query or a plain view that reads the materialized view.");
            case Plan.Recursion _ -> throw refuse("WITH RECURSIVE");
            case Plan.SystemScan scan -> throw refuse("reading the system relation " + scan.name());

            case Plan.Aggregate aggregate -> aggregate.aggregates().forEach(ViewQueryValidator::validateAggregate);
            case Plan.Limit limit -> {
                RowCountClause.LIMIT.evaluate(limit.count(), EvaluationContext.EMPTY);
                RowCountClause.OFFSET.evaluate(limit.offset(), EvaluationContext.EMPTY);
            }
            default -> {}
        }
    }

    private static void validateExpression(Expression expression) {
        Expressions.getChildren(expression).forEach(ViewQueryValidator::validateExpression);
        if (expression instanceof Expression.Subquery) {
            throw refuse("this subquery in an expression")
                    .withHint(
                            "It may use the outer row in equalities of its WHERE clause. A scalar subquery must be an aggregate, have LIMIT 1 or select by a primary key. Otherwise rewrite it as a join.");
        }
        if (expression instanceof Expression.Parameter) {
            throw refuse("a statement parameter");
        }
        if (!Expressions.isDeterministic(expression)) {
            String construct = expression instanceof Expression.Call call
                    ? "function " + call.function()
                    : "the cast to " + expression.type();
            throw refuse(construct)
                    .withDetail(
                            "Its result can change while the tables stay the same, or depends on a session setting.")
                    .withHint(
                            "Convert a timestamptz with AT TIME ZONE first; apply now() and random() in the query that reads the view.");
        }
    }

    private static void validateAggregate(AggregateCall call) {
        switch (call.function()) {
            case COUNT, MIN, MAX, BOOL_AND, BOOL_OR, STRING_AGG, ARRAY_AGG, JSONB_AGG -> {}
            case SUM, AVG -> {
                SqlType type = call.arguments().getFirst().type();
                if (!type.isInteger() && !type.is(TypeKind.NUMERIC)) {
                    throw refuse(call.function().getSqlName() + "(" + type + ")")
                            .withHint(
                                    "Cast the argument to numeric, whose sum does not depend on the order of the rows.");
                }
            }
        }
    }

    private static SqlException refuseUnboundedRank() {
        return refuse("a window function without a bound of at most " + MAX_RANK + " on its result")
                .withHint("Compute one window function in a subquery, and filter it outside, as in WHERE rank <= 10.");
    }

    private static SqlException refuse(String construct) {
        return SqlException.unsupported(construct + " in a materialized view");
    }
}
