package io.lockstep.sql.plan;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.AggregateFunction;
import io.lockstep.sql.type.SqlType;
import java.util.List;

/**
 * One aggregate. Its expressions and {@code order} refer to the input row of {@link Plan.Aggregate}.
 *
 * @param filter the FILTER clause, or TRUE
 */
public record AggregateCall(
        AggregateFunction function,
        List<Expression> arguments,
        boolean isDistinct,
        Expression filter,
        List<SortKey> order,
        SqlType type) {
    /** Returns whether the result lists the arguments in the order of the rows. */
    public boolean dependsOnOrder() {
        return function == AggregateFunction.STRING_AGG
                || function == AggregateFunction.ARRAY_AGG
                || function == AggregateFunction.JSONB_AGG;
    }

    public boolean isVolatile() {
        return Expressions.isVolatile(filter) || arguments.stream().anyMatch(Expressions::isVolatile);
    }
}
