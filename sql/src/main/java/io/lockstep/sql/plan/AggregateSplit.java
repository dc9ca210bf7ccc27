package io.lockstep.sql.plan;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.AggregateFunction;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation in two phases: {@code partial} runs on any disjoint parts of the input, and {@link #merge} combines the
 * rows of all parts.
 *
 * @param mergeCalls the aggregates over the output of {@code partial}
 * @param outputs the original columns, from the group keys followed by {@code mergeCalls}
 */
public record AggregateSplit(Plan.Aggregate partial, List<AggregateCall> mergeCalls, List<Expression> outputs) {
    /** Returns null if an aggregate needs all its arguments together, as DISTINCT and ORDER BY do. */
    public static @Nullable AggregateSplit trySplit(Plan.Aggregate plan) {
        if (!plan.aggregates().stream().allMatch(AggregateSplit::isDecomposable)) {
            return null;
        }
        Builder builder = new Builder(plan.groupKeys().size());
        List<Expression> outputs = new ArrayList<>(getKeyColumns(plan));
        plan.aggregates().forEach(call -> outputs.add(builder.splitCall(call)));
        return new AggregateSplit(
                new Plan.Aggregate(plan.input(), plan.groupKeys(), builder.partialCalls), builder.mergeCalls, outputs);
    }

    /** Returns the original aggregation's result, given a plan with the rows of all parts. */
    public Plan merge(Plan partialRows) {
        return new Plan.Project(new Plan.Aggregate(partialRows, getKeyColumns(partial), mergeCalls), outputs);
    }

    private static List<Expression> getKeyColumns(Plan.Aggregate plan) {
        return Plans.getColumnReferences(plan).subList(0, plan.groupKeys().size());
    }

    private static boolean isDecomposable(AggregateCall call) {
        return !call.isDistinct()
                && call.order().isEmpty()
                && switch (call.function()) {
                    case COUNT, SUM, MIN, MAX, BOOL_AND, BOOL_OR -> true;
                    case AVG -> call.type().is(TypeKind.NUMERIC);
                    case STRING_AGG, ARRAY_AGG, JSONB_AGG -> false;
                };
    }

    private static final class Builder {
        private final int keyCount;
        private final List<AggregateCall> partialCalls = new ArrayList<>();
        private final List<AggregateCall> mergeCalls = new ArrayList<>();

        Builder(int keyCount) {
            this.keyCount = keyCount;
        }

        Expression splitCall(AggregateCall call) {
            return switch (call.function()) {
                case COUNT ->
                    new Expression.Coalesce(
                            List.of(
                                    addPhases(call, AggregateFunction.COUNT, SqlType.BIGINT),
                                    new Expression.Literal(0L, SqlType.BIGINT)),
                            SqlType.BIGINT);
                case AVG ->
                    new Expression.Call(
                            "/(numeric,numeric)",
                            List.of(
                                    addPhases(call, AggregateFunction.SUM, SqlType.NUMERIC),
                                    new Expression.Cast(
                                            addPhases(call, AggregateFunction.COUNT, SqlType.BIGINT),
                                            SqlType.NUMERIC,
                                            false)),
                            SqlType.NUMERIC);
                default -> addPhases(call, call.function(), call.type());
            };
        }

        /** Adds both phases of {@code function} over the arguments of {@code call}, and returns the merged column. */
        private Expression addPhases(AggregateCall call, AggregateFunction function, SqlType type) {
            Expression column = new Expression.Column(keyCount + partialCalls.size(), type);
            AggregateFunction mergeFunction = function == AggregateFunction.COUNT ? AggregateFunction.SUM : function;
            partialCalls.add(new AggregateCall(function, call.arguments(), false, call.filter(), List.of(), type));
            mergeCalls.add(new AggregateCall(mergeFunction, List.of(column), false, Expressions.TRUE, List.of(), type));
            return column;
        }
    }
}
