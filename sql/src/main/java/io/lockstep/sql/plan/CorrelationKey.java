package io.lockstep.sql.plan;

import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A conjunct {@code inner = outer} of a subquery.
 *
 * @param inner an expression over the subquery's row alone
 * @param outer an expression over the enclosing query's row
 */
public record CorrelationKey(Expression inner, Expression outer) {
    /** Returns null if {@code conjunct} has another form. {@code arguments} are those of the subquery. */
    public static @Nullable CorrelationKey match(Expression conjunct, List<Expression> arguments) {
        if (!(conjunct instanceof Expression.Comparison(ComparisonOperator operator, Expression left, Expression right))
                || operator != ComparisonOperator.EQUAL
                || Expressions.isCorrelated(left) == Expressions.isCorrelated(right)) {
            return null;
        }
        boolean isLeftOuter = Expressions.isCorrelated(left);
        Expression outer = isLeftOuter ? left : right;
        return Expressions.getReferencedColumns(outer).isEmpty()
                ? new CorrelationKey(
                        isLeftOuter ? right : left,
                        Expressions.rewrite(
                                outer,
                                node -> node instanceof Expression.OuterReference reference
                                        ? arguments.get(reference.index())
                                        : node))
                : null;
    }
}
