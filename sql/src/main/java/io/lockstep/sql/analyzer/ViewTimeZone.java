package io.lockstep.sql.analyzer;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TimeZones;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fixes the time zone of {@code date_trunc} in a view to that of the session which creates it. */
final class ViewTimeZone {
    private static final String SESSION_TRUNCATION = "date_trunc(text,timestamptz)";
    private static final String ZONED_TRUNCATION = "date_trunc(text,timestamptz,text)";

    private ViewTimeZone() {}

    static Plan storeZone(Plan plan, EvaluationContext session) {
        return Plans.mapExpressions(
                Plans.mapInputs(plan, input -> storeZone(input, session)),
                root -> Expressions.rewrite(root, node -> switch (node) {
                    case Expression.Subquery subquery -> subquery.withPlan(storeZone(subquery.plan(), session));
                    case Expression.Call call
                    when call.function().equals(SESSION_TRUNCATION) ->
                        new Expression.Call(
                                ZONED_TRUNCATION,
                                List.of(
                                        call.arguments().getFirst(),
                                        call.arguments().getLast(),
                                        new Expression.Literal(
                                                TimeZones.formatName(session.getTimeZone()), SqlType.TEXT)),
                                call.type());
                    default -> node;
                }));
    }

    /** Returns the constant time zone of {@code node}, if it is a call of {@code date_trunc} with one. */
    static Expression.@Nullable Literal findZone(Expression node) {
        return node instanceof Expression.Call call
                        && call.function().equals(ZONED_TRUNCATION)
                        && call.arguments().getLast() instanceof Expression.Literal zone
                ? zone
                : null;
    }
}
