package io.lockstep.sql.plan;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import java.util.List;

/** Decides whether the rows of a plan are independent of the order in which the shards reply. */
public final class Repeatability {
    private Repeatability() {}

    /** Returns whether two evaluations of {@code plan}, which calls no volatile function, give identical rows. */
    public static boolean isRepeatable(Plan plan) {
        if (plan instanceof Plan.Materialize node && node.isShared()) {
            return true;
        }
        return isRepeatableNode(plan)
                && Plans.getInputs(plan).stream().allMatch(Repeatability::isRepeatable)
                && Plans.getExpressions(plan).stream()
                        .noneMatch(expression -> Expressions.anyMatch(expression, Repeatability::isVaryingSubquery));
    }

    private static boolean isRepeatableNode(Plan node) {
        return switch (node) {
            // The system relations of the cluster's state are not part of a snapshot.
            case Plan.SystemScan _, Plan.Limit _, Plan.WindowCalls _ -> false;
            case Plan.Window window -> window.function() != Plan.RankFunction.ROW_NUMBER;
            case Plan.Distinct _ -> node.types().stream().allMatch(Repeatability::hasOneSpelling);
            case Plan.Aggregate aggregate ->
                haveOneSpelling(aggregate.groupKeys())
                        && aggregate.aggregates().stream().allMatch(Repeatability::isOrderIndependent);
            default -> true;
        };
    }

    /** A subquery without arguments runs once per statement. */
    private static boolean isVaryingSubquery(Expression node) {
        return node instanceof Expression.Subquery subquery
                && !subquery.arguments().isEmpty()
                && (subquery.kind() == Expression.SubqueryKind.ARRAY || !isRepeatable(subquery.plan()));
    }

    private static boolean isOrderIndependent(AggregateCall call) {
        return switch (call.function()) {
            case COUNT, BOOL_AND, BOOL_OR -> true;
            case MIN, MAX -> haveOneSpelling(call.arguments());
            case SUM, AVG ->
                !call.type().isFloatingPoint() && (!call.isDistinct() || haveOneSpelling(call.arguments()));
            case STRING_AGG, ARRAY_AGG, JSONB_AGG -> false;
        };
    }

    private static boolean haveOneSpelling(List<Expression> values) {
        return values.stream().map(Expression::type).allMatch(Repeatability::hasOneSpelling);
    }

    /** Of equal values such as 1.0 and 1.00, an operator keeps the first that arrives. A typmod fixes the scale. */
    public static boolean hasOneSpelling(SqlType type) {
        return type.is(TypeKind.NUMERIC)
                ? !type.equals(type.withoutTypmod())
                : type.hasUniqueRepresentation() && type.hasCanonicalValues() && !type.isPadded();
    }
}
