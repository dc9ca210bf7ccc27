package io.lockstep.sql.plan;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.AggregateFunction;
import io.lockstep.sql.type.SqlType;
import java.util.List;

/** Makes a lone min or max of a column read only the first row in that order, which a key may provide without a scan. */
public final class ExtremeRewriter {
    private ExtremeRewriter() {}

    public static Plan rewrite(Plan plan) {
        if (!(plan instanceof Plan.Aggregate(Plan input, List<Expression> keys, List<AggregateCall> calls))
                || !keys.isEmpty()
                || calls.size() != 1
                || ScanQuery.match(input) == null) {
            return Plans.mapInputs(plan, ExtremeRewriter::rewrite);
        }
        AggregateCall call = calls.getFirst();
        boolean isMax = call.function() == AggregateFunction.MAX;
        if ((isMax || call.function() == AggregateFunction.MIN)
                && call.filter().equals(Expressions.TRUE)
                && call.arguments().getFirst() instanceof Expression.Column column
                && column.type().hasCanonicalValues()) {
            Plan values = new Plan.Filter(input, new Expression.Not(new Expression.IsNull(column)));
            Plan sorted = new Plan.Sort(values, List.of(new SortKey(column.index(), isMax, isMax)));
            return new Plan.Aggregate(
                    new Plan.Limit(sorted, new Expression.Literal(1L, SqlType.BIGINT), null), keys, calls);
        }
        return plan;
    }
}
