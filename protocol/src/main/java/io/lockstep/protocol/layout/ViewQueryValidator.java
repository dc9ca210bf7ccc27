package io.lockstep.protocol.layout;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.expression.RowCountClause;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.plan.AggregateCall;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;

/** Refuses view queries whose result is not a function of the tables alone, or that have no incremental form. */
public final class ViewQueryValidator {
    private ViewQueryValidator() {}

    /** Throws {@link SqlException} unless the projector can maintain {@code query}. */
    public static void validate(Plan query) {
        Plans.forEachNode(query, node -> {
            Plans.getExpressions(node).forEach(ViewQueryValidator::validateExpression);
            validateNode(node);
        });
    }

    private static void validateNode(Plan node) {
        switch (node) {
            case Plan.Recursion _ -> throw refuse("WITH RECURSIVE");
            case Plan.SystemScan scan -> throw refuse("reading the system relation " + scan.name());
            case Plan.Unnest _ -> throw refuse("a set-returning function");
            case Plan.Window _ -> throw refuse("a window function or DISTINCT ON");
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
            throw refuse("a subquery in an expression").withHint("Rewrite it as a join to a subquery in FROM.");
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
            case COUNT, MIN, MAX, BOOL_AND, BOOL_OR -> {}
            case SUM, AVG -> {
                SqlType type = call.arguments().getFirst().type();
                if (!type.isInteger() && !type.is(TypeKind.NUMERIC)) {
                    throw refuse(call.function().getSqlName() + "(" + type + ")")
                            .withHint(
                                    "Cast the argument to numeric, whose sum does not depend on the order of the rows.");
                }
            }
            default -> throw refuse("aggregate " + call.function().getSqlName());
        }
    }

    private static SqlException refuse(String construct) {
        return SqlException.unsupported(construct + " in a materialized view");
    }
}
